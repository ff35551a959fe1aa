package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// console is where a command writes. Results go to Out; progress, logs and errors go to Err.
type console struct {
	Out, Err io.Writer
	JSON     bool

	progressing sync.Mutex
}

// print writes a command's result: value under --json, and otherwise whatever text writes,
// with its tab-separated cells aligned.
func (c *console) print(value any, text func(w io.Writer)) error {
	if !c.JSON {
		table := tabwriter.NewWriter(c.Out, 0, 0, 2, ' ', 0)
		text(table)
		return table.Flush()
	}
	if message, ok := value.(proto.Message); ok {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded)
	}
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintln(c.Out, inert(string(encoded)))
	}
	return err
}

// inert escapes whatever could steer a terminal, but for line breaks and tabs. JSON keeps its meaning.
func inert(text string) string {
	var safe strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) || r == '\n' || r == '\t' {
			safe.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&safe, `\u%04x`, unit)
		}
	}
	return safe.String()
}

// progress tells a waiting person what a long command is doing. It is silent under --json.
func (c *console) progress(format string, args ...any) {
	if !c.JSON {
		c.progressing.Lock()
		defer c.progressing.Unlock()
		fmt.Fprintf(c.Err, format+"\n", args...)
	}
}

// whenSlow says something as progress unless the function it returns is called within a second.
func (c *console) whenSlow(format string, args ...any) (done func()) {
	said := make(chan struct{})
	timer := time.AfterFunc(time.Second, func() {
		defer close(said)
		c.progress(format, args...)
	})
	return func() {
		if !timer.Stop() {
			<-said
		}
	}
}

func (c *console) logger() *slog.Logger {
	w := &logWriter{to: c.Err}
	if c.JSON {
		return slog.New(slog.NewJSONHandler(w, nil))
	}
	return slog.New(slog.NewTextHandler(w, nil))
}

// fail reports err and returns the exit status that goes with it.
func (c *console) fail(err error) int {
	switch message := withoutRPCFraming(err); {
	case message == "":
	case c.JSON:
		encoded, _ := json.Marshal(map[string]string{"error": message}) // Strings cannot fail.
		fmt.Fprintln(c.Err, inert(string(encoded)))
	default:
		fmt.Fprintln(c.Err, "ebb:", inert(message))
	}
	return exitCode(err)
}

// withoutRPCFraming is err's text less gRPC's "rpc error: code = ... desc =".
func withoutRPCFraming(err error) string {
	var rpc interface {
		error
		GRPCStatus() *status.Status
	}
	if !errors.As(err, &rpc) {
		return err.Error()
	}
	return strings.Replace(err.Error(), rpc.Error(), rpc.GRPCStatus().Message(), 1)
}
