package conduit

import (
	"errors"
	"net/http"
)

// ErrEndUnstated is an answer whose body ends only with its connection.
var ErrEndUnstated = errors.New("the backend's answer has no Content-Length and is not chunked, so it cannot be told from one cut short: make the backend send either")

// CheckEnd returns ErrEndUnstated unless an HTTP/1 answer says where its body ends. Only then does
// reading it without an error show that it is whole. A killed worker and a handler that raises close
// the connection as a finished one does, and the server may well pass a probe afterwards.
func CheckEnd(answer *http.Response) error {
	if answer.Body != http.NoBody && answer.ContentLength < 0 && len(answer.TransferEncoding) == 0 {
		return ErrEndUnstated
	}
	return nil
}
