package transport

import (
	"testing"
	"time"
)

func TestUnreadSeesBytesWithoutTakingThem(t *testing.T) {
	l, err := Config{}.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := Config{}.Dial(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	if Unread(near) {
		t.Error("unread bytes on a new connection")
	}
	if _, err := far.Write([]byte{7}); err != nil {
		t.Fatal(err)
	}
	for end := time.Now().Add(time.Minute); !Unread(near); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the byte was never seen")
		}
	}
	got := make([]byte, 1)
	if _, err := near.Read(got); err != nil || got[0] != 7 || Unread(near) {
		t.Errorf("read %v (%v); more unread: %v", got, err, Unread(near))
	}
}
