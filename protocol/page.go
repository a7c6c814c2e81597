package protocol

import (
	"math"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A page of a statement can be signed in the form that an update has for its news, which is about a fifth as long as JSON.
// A node's allowance for an account goes by those bytes, and so bounds how fast its books can be read. See journal/books.md.

// Packed, as the Only of a statement, asks for that form, and says that the asker can Inflate it. It is for
// a committee with version 4 of the rules: an earlier release would sign JSON, and so would not sign with a later one.
const Packed Filter = "packed"

// packedMark begins such a body. JSON does not, nor does a deflated body.
const packedMark = 1

func (q *Query) wantsPackedPage() bool { return q.Kind == QueryStatement && q.Only == Packed }

func (v *View) walkPage(c *codec.Codec) {
	c.Fixed([]byte{packedMark})
	previous := new(Line)
	codec.List(c, &v.Statement.Entries, MaxPage, func(l *Line, c *codec.Codec) {
		l.walk(c, previous)
		previous = l
	})
	v.Names.walk(c)
	c.Bytes(&v.Statement.Next, math.MaxUint8)
}

func (v *View) packedPage() []byte {
	return codec.Append(make([]byte, 0, 64+48*len(v.Statement.Entries)+24*len(v.Names)), v.walkPage)
}

func isPackedPage(body []byte) bool { return len(body) > 0 && body[0] == packedMark }

func readPackedPage(body []byte) (*View, error) {
	v := &View{Statement: new(Statement)}
	if err := decode(body, v.walkPage); err != nil {
		return nil, err
	}
	return v, nil
}
