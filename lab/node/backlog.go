package node

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"time"
)

// pageOutcomes is how many outcomes go to the file at once.
const pageOutcomes = 128

// learned is an outcome from the moment at which it is known.
type learned struct {
	Token   string
	Request uint64
	Value   float64
	At      time.Duration
}

// backlog is one client's queue of outcomes. It stands for the application's own
// store, so all but its two ends are kept in a file: in memory it would hide
// whether the SDK's heap grows while the ledger is down.
type backlog struct {
	file       *pageFile
	head, tail []learned
	pages      []*io.SectionReader // what lies between them
}

func (b *backlog) empty() bool { return len(b.head)+len(b.pages)+len(b.tail) == 0 }

// push keeps in memory what the file does not take.
func (b *backlog) push(l learned) {
	if b.tail = append(b.tail, l); len(b.tail)%pageOutcomes == 0 {
		if page, err := b.file.write(b.tail); err == nil {
			b.pages, b.tail = append(b.pages, page), nil
		}
	}
}

// pop takes the oldest outcome of a backlog that is not empty.
func (b *backlog) pop() learned {
	if len(b.head) == 0 && len(b.pages) == 0 {
		b.head, b.tail = b.tail, nil
	} else if len(b.head) == 0 {
		if err := gob.NewDecoder(b.pages[0]).Decode(&b.head); err != nil {
			panic(err) // A run that lost outcomes must not be judged.
		}
		b.pages = b.pages[1:]
	}
	oldest := b.head[0]
	b.head = b.head[1:]
	return oldest
}

// pageFile is a nameless file that backlogs share. It is created at the first
// write, and goes with the process.
type pageFile struct {
	file *os.File
	size int64
}

func (f *pageFile) write(outcomes []learned) (*io.SectionReader, error) {
	if f.file == nil {
		file, err := os.CreateTemp("", "ebb-outcomes-")
		if err != nil {
			return nil, err
		}
		if err := os.Remove(file.Name()); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		f.file = file
	}
	var page bytes.Buffer
	if err := gob.NewEncoder(&page).Encode(outcomes); err != nil {
		return nil, err
	}
	n, err := f.file.WriteAt(page.Bytes(), f.size)
	f.size += int64(n)
	return io.NewSectionReader(f.file, f.size-int64(n), int64(n)), err
}
