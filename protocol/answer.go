package protocol

import (
	"crypto/ed25519"
	"encoding/json"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// An Answer is what a query gets. The node that was asked has f others look
// it up and sign it too, so a device needs no second connection to believe it.
type Answer struct {
	Body  []byte // an encoded Update, a bare name, a Packed page or, for any other kind of query, a View as JSON
	Votes []Vote // in rising order
}

func (a *Answer) walk(c *codec.Codec) {
	walkVersion(c)
	c.Bytes(&a.Body, MaxAnswerBytes)
	codec.List(c, &a.Votes, MaxNodes, (*Vote).walk)
}

// Encode returns the answer's bytes.
func (a *Answer) Encode() []byte {
	return codec.Append(make([]byte, 0, len(a.Body)+16+200*len(a.Votes)), a.walkWithPaths)
}

// DecodeAnswer reads an answer without verifying it.
func DecodeAnswer(b []byte) (*Answer, error) { return decodeAs(b, (*Answer).walkWithPaths) }

// Body returns what was found for q as the bytes that nodes sign. They are the same on every honest node.
func (q *Query) Body(found *View) []byte { return q.BodyIn(nil, found) }

// BodyIn is Body, and may use the memory of room.
func (q *Query) BodyIn(room []byte, found *View) []byte {
	switch q.Kind {
	case QueryUpdate:
		return found.Update().appendTo(room[:0])
	case QueryName:
		return []byte(found.Names[q.Account])
	}
	if q.wantsPackedPage() {
		return found.packedPage()
	}
	body, _ := json.Marshal(found) // it has nothing that JSON cannot hold
	return body
}

// View decodes the answer to any query but an update.
func (a *Answer) View() (*View, error) {
	if isPackedPage(a.Body) {
		return readPackedPage(a.Body)
	}
	v := new(View)
	if err := json.Unmarshal(a.Body, v); err != nil {
		return nil, Errorf(Malformed, "cannot read the answer: %v", err)
	}
	v.Account.dropPlaceholder()
	return v, nil
}

// Update decodes the answer to a QueryUpdate.
func (a *Answer) Update() (*Update, error) {
	u, err := decodeAs(a.Body, (*Update).walk)
	if err == nil {
		u.Account.dropPlaceholder()
	}
	return u, err
}

// An AnswerMessage is what nodes sign for an answer.
type AnswerMessage []byte

// AnswerMessage is what the newest committee signs for an answer.
func (r *Roster) AnswerMessage(q *Query, body []byte) AnswerMessage {
	if q.Kind == QueryName {
		return nameMessage(r.Ledger, q.Account, string(body), r.LossesBefore(r.Epoch()))
	}
	return q.AnswerMessage(r.Ledger, body)
}

// AnswerMessage binds a body to the query that it answers. For a QueryName, it holds only until a loss is accepted.
func (q *Query) AnswerMessage(ledger Hash, body []byte) AnswerMessage {
	if q.Kind == QueryName {
		return nameMessage(ledger, q.Account, string(body), 0)
	}
	asked, answered := HashOf(q.message(ledger)), HashOf(body)
	return purpose("answer").tagged(ledger, func(c *codec.Codec) {
		c.Fixed(asked[:])
		c.Fixed(answered[:])
	})
}

// Sign returns a node's signature.
func (m AnswerMessage) Sign(key ed25519.PrivateKey) Signature { return sign(key, m) }

// SignedBy reports whether sig is key's signature.
func (m AnswerMessage) SignedBy(key PublicKey, sig Signature) bool { return key.signedAsNode(m, sig) }

// VerifyAnswer decodes an answer, and checks that f+1 nodes of the newest committee
// signed it for this query. If q.Alone is set, the node that was asked is enough.
func (r *Roster) VerifyAnswer(q *Query, raw []byte) (*Answer, error) {
	a, err := DecodeAnswer(raw)
	if err != nil {
		return nil, err
	}
	if a.hasPaths() && !q.IsSalted() { // it may go into a proof or a card, which has no room for them
		return nil, Errorf(BadSignature, "the answer is signed together with others, which the query did not allow")
	}
	message := r.AnswerMessage(q, a.Body)
	if q.Alone && len(a.Votes) == 1 && message.along(a.Votes[0].Path).SignedBy(q.Node, a.Votes[0].Signature) {
		return a, nil
	}
	if err := message.verify(r.Committee(), a.Votes); err != nil {
		return nil, err
	}
	return a, nil
}

// verify checks that f+1 nodes of a committee have signed m.
func (m AnswerMessage) verify(committee *Committee, votes []Vote) error {
	if len(votes) <= committee.F() {
		return Errorf(BadProof, "%d nodes have signed the answer, and it takes %d", len(votes), committee.F()+1)
	}
	previous := -1
	for _, v := range votes {
		if v.Node <= previous || v.Node >= len(committee.Nodes) || !m.along(v.Path).SignedBy(committee.Nodes[v.Node].Key, v.Signature) {
			return Errorf(BadSignature, "the answer is not signed by different nodes of the committee")
		}
		previous = v.Node
	}
	return nil
}

// VerifyUpdate is VerifyAnswer for a QueryUpdate. The node that was asked picks
// the height, and its peers sign at any, so that is checked too.
func (r *Roster) VerifyUpdate(q *Query, raw []byte) (*Update, error) {
	a, err := r.VerifyAnswer(q, raw)
	if err != nil {
		return nil, err
	}
	u, err := a.Update()
	if err == nil && (u.Account.Height < q.Height || len(u.Fates) != len(q.Spends)) {
		return nil, Errorf(Malformed, "the update does not fit the query")
	}
	return u, err
}
