package export

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// A journal carries its own proof, in comments. The first line has the certificate of its block, and each page of its text
// follows the signed answer that it was made from. To verify it is to make it again from those, and compare every byte.
const (
	certificateMark = "; certificate "
	pageMark        = "; signed "
	maxLineBytes    = 2 * protocol.MaxAnswerBytes
)

// BadExport is the error of a journal that is not what the committee signed.
const BadExport protocol.Code = "bad_export"

type heading struct {
	Certificate   []byte `json:"certificate"`
	Handovers     string `json:"handovers"`
	protocol.Days `json:"period,omitzero"`
	Form          int `json:"form,omitzero"`
}

// secondForm assigns opening balances and names what a refund refunds. Earlier releases cannot verify it, so it begins with
// version 5 of the rules. They can still export such a ledger, so it is the heading, and not the ledger, that tells a file's form.
const secondForm = 2

func comment(mark string, v any) []byte {
	text, _ := json.Marshal(v) // it has nothing that JSON cannot hold
	return append(append([]byte(mark), text...), '\n')
}

// WriteJournal writes some days of the ledger, as of one recent block, with a steward's key. After each page, it tells progress how far it is.
func WriteJournal(ctx context.Context, w io.Writer, c *client.Client, key ed25519.PrivateKey, days protocol.Days, progress func(step string, done, total int64)) (Books, error) {
	overview, err := c.Reader(key).Overview(ctx) // which also finds a height that nodes can still answer at
	if err != nil {
		return Books{}, err
	}
	certificate, roster := c.Certificate(), c.Roster()
	if days.Until > certificate.Outcome.Time {
		days.Until = 0
	}
	if err := checkDays(days, roster, &certificate); err != nil {
		return Books{}, err
	}
	h := heading{Certificate: certificate.Encode(), Handovers: string(roster.HandoversText()), Days: days}
	if roster.Committee().Rules >= 5 {
		h.Form = secondForm
	}
	if _, err := w.Write(comment(certificateMark, h)); err != nil {
		return Books{}, err
	}
	begin, end := max(days.From, roster.Charter.Founded), cmp.Or(days.Until, certificate.Outcome.Time)
	return render(w, roster, certificate.Outcome, days, h.Form, func(q protocol.Query) (*protocol.View, error) {
		signed, err := c.Reader(key).ReadSigned(ctx, q)
		if protocol.CodeOf(err) == protocol.StaleHeight || c.Roster().Epoch() != roster.Epoch() {
			return nil, protocol.Errorf(protocol.StaleHeight, "the ledger moved on too far while it was read; try again when it is quieter")
		} else if err != nil {
			return nil, err
		}
		if _, err := w.Write(comment(pageMark, signed)); err != nil {
			return nil, err
		}
		view, err := signed.View(roster, q)
		switch {
		case q.Kind == protocol.QueryBalances:
			progress("Reading accounts", int64(q.Account), int64(overview.Accounts))
		case q.Kind == protocol.QueryPastBalances:
			progress("Reading balances", int64(q.Account), int64(overview.Accounts))
		case err == nil && view.Journal != nil:
			first, _, _ := protocol.ReadPosting(view.Journal.Postings) // render judges the page
			progress("Reading payments", int64(first.Time-begin), int64(end-begin))
		}
		return view, err
	})
}

// checkDays refuses days of which a block cannot tell.
func checkDays(days protocol.Days, roster *protocol.Roster, at *protocol.Certificate) error {
	switch {
	case days != protocol.Days{} && roster.Committee().Rules < 2:
		return protocol.Errorf(protocol.NewerVersion, "exporting a period takes version 2 of the rules; export the whole ledger, or move to that version first")
	case max(days.From, days.Until) > at.Outcome.Time:
		return protocol.Errorf(protocol.Malformed, "the ledger has not reached those days; its date in UTC is %s", at.Outcome.Time.Day())
	}
	return days.Check()
}

// VerifyJournal checks that a journal is exactly what WriteJournal wrote for a ledger. It needs only the charter, and no network.
func VerifyJournal(r io.Reader, known *protocol.Roster) (Books, error) {
	file := &comparer{in: bufio.NewReaderSize(r, maxLineBytes), line: 1}
	books, err := file.verify(known)
	if err == errLost {
		return Books{}, protocol.Errorf(BadExport, "this file is as the nodes signed it, but the stewards have since accepted a loss, and its block %d is no longer in the ledger. "+
			"Keep it as a record of what may have been lost, and export again for the books", books.Height)
	} else if err != nil {
		return Books{}, protocol.Errorf(BadExport, "line %d: %v. Do not rely on this file: it was changed or cut short, or is of another ledger", file.line, err)
	}
	return books, nil
}

// A comparer takes the writing of a file's own bytes, and no others.
type comparer struct {
	in   *bufio.Reader
	line int // the one that it has come to

	ofFirstRelease *bool // nil until the file has shown it
}

var (
	errDiffers = errors.New("this is not what the committee signed")
	errLost    = errors.New("its block was lost")
)

// isOfFirstRelease is given what release 1.0.0 would write next, where later ones differ. The first such place decides for the whole file.
func (c *comparer) isOfFirstRelease(next string) bool {
	if c.ofFirstRelease == nil {
		has, _ := c.in.Peek(len(next)) // what is cut short differs
		c.ofFirstRelease = new(string(has) == next)
	}
	return *c.ofFirstRelease
}

func (c *comparer) verify(known *protocol.Roster) (Books, error) {
	var h heading
	if err := c.readComment(certificateMark, &h); err != nil {
		return Books{}, err
	}
	if h.Form != 0 && h.Form != secondForm {
		return Books{}, errDiffers
	}
	certificate, err := protocol.DecodeCertificate(h.Certificate)
	if err != nil {
		return Books{}, err
	}
	// The file's last committee signed the pages. Any later handovers that are known can only show that it was out of office.
	roster := known.Until(0).FollowText([]byte(h.Handovers))
	if string(roster.HandoversText()) != h.Handovers {
		return Books{}, errors.New("its handovers do not follow from the charter")
	}
	if err := cmp.Or(roster.VerifyCertificate(certificate), checkDays(h.Days, roster, certificate)); err != nil {
		return Books{}, err
	}
	var lost error
	if known = known.FollowText([]byte(h.Handovers)); known.OutOfOffice(certificate.Outcome) && known.Until(certificate.Outcome.Epoch+1).LossAcceptedSince(certificate.Outcome.Epoch) {
		lost = errLost
	} else if err := known.VerifyCertificate(certificate); err != nil {
		return Books{}, err
	}
	c.line++
	books, err := render(c, roster, certificate.Outcome, h.Days, h.Form, func(q protocol.Query) (view *protocol.View, err error) {
		var signed client.Signed
		if err := c.readComment(pageMark, &signed); err != nil {
			return nil, err
		}
		if view, err = signed.View(roster, q); err == nil {
			c.line++
		}
		return view, err
	})
	if _, end := c.in.Peek(1); err == nil && end != io.EOF {
		err = cmp.Or(end, errDiffers)
	}
	return books, cmp.Or(err, lost)
}

func (c *comparer) Write(want []byte) (int, error) {
	for i := range want {
		if got, err := c.in.ReadByte(); err != nil || got != want[i] {
			return i, errDiffers
		} else if got == '\n' {
			c.line++
		}
	}
	return len(want), nil
}

// readComment takes a line only in the one form that comment gives it, so that nothing can hide there.
func (c *comparer) readComment(mark string, v any) error {
	line, _ := c.in.ReadSlice('\n') // what is cut short differs
	if json.Unmarshal(bytes.TrimPrefix(line, []byte(mark)), v) != nil || !bytes.Equal(line, comment(mark, v)) {
		return errDiffers
	}
	return nil
}
