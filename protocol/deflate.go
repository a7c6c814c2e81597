package protocol

import (
	"bytes"
	"compress/flate"
	"io"
)

// A line of history takes about 200 bytes as nodes sign it, and about 40 deflated. The packing is only for the way from
// the node that was asked: nobody signs it, and the ledger never reads it. See journal/history-on-thin-lines.md.

// OrDeflated, as the Only of a statement or an update, says that the asker can Inflate the answer. Older nodes pass over it.
const OrDeflated Filter = "deflate"

// DeflatedMark comes before a body in the form of RFC 1951. No other body begins with it.
const DeflatedMark = 0

// MayDeflate reports whether the body of the query's answer may be deflated.
func (q *Query) MayDeflate() bool {
	return q.Only == OrDeflated && q.Kind.HasLines() || q.wantsPackedPage()
}

// HasLines reports whether the answer may have lines of a statement.
func (k QueryKind) HasLines() bool { return k == QueryStatement || k == QueryUpdate }

// Inflate returns an encoded answer with its body as nodes have signed it.
func Inflate(raw []byte) ([]byte, error) {
	a, err := DecodeAnswer(raw)
	if err != nil || len(a.Body) == 0 || a.Body[0] != DeflatedMark {
		return raw, err
	}
	a.Body, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(a.Body[1:])), MaxAnswerBytes+1))
	if err != nil || len(a.Body) > MaxAnswerBytes {
		return nil, Errorf(Malformed, "the answer cannot be inflated")
	}
	return a.Encode(), nil
}
