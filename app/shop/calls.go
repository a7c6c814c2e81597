package shop

import (
	"bytes"
	"cmp"
	"context"
	"image/png"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func (s *Service) issue(c *call) (any, error) {
	var in struct {
		ID     string          `json:"id"`
		Amount protocol.Amount `json:"amount"`
		Note   string          `json:"note"`
	}
	if err := c.read(maxBody, &in); err != nil {
		return nil, err
	} else if err := member.CheckID(in.ID); err != nil {
		return nil, err
	}
	return inTurn(s.turns, func(a member.Account) (member.Issued, error) { return a.Issue(in.ID, in.Amount, in.Note) })
}

func (s *Service) find(id string) (member.Issued, error) {
	return inTurn(s.turns, func(a member.Account) (member.Issued, error) { return a.Issued(id) })
}

func (s *Service) bill(c *call) (any, error) { return s.find(c.PathValue("id")) }

func (s *Service) cancel(c *call) (any, error) {
	defer s.news.ring()
	return inTurn(s.turns, func(a member.Account) (member.Issued, error) { return a.Cancel(c.PathValue("id")) })
}

func (s *Service) unpaid(c *call) (any, error) {
	limit := c.number("limit")
	return inTurn(s.turns, func(a member.Account) (member.Bills, error) { return a.Unpaid(c.URL.Query().Get("after"), limit) })
}

func (s *Service) picture(c *call) (any, error) {
	const pixelsPerSquare = 6
	bill, err := s.find(c.PathValue("id"))
	if err != nil {
		return nil, err
	} else if bill.Link == "" {
		return nil, protocol.Errorf(sales.Stranded, "this device can ask for no more payments; /v1/status says why")
	}
	code, err := qr.Draw(bill.Link)
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = png.Encode(&file, code.Image(pixelsPerSquare))
	return pngFile(file.Bytes()), err
}

type received struct {
	member.Answer
	Bill *member.Issued `json:"bill,omitzero"`
}

func (s *Service) receive(c *call) (any, error) {
	var in struct {
		Receipt string `json:"receipt"`
		Bill    string `json:"bill"`
	}
	if err := c.read(maxReceiptBody, &in); err != nil {
		return nil, err
	}
	receipt, err := s.Device.ReadReceipt(strings.NewReader(in.Receipt))
	if err != nil {
		return nil, err
	}
	_, _, _ = s.Client.Roster().VerifyReceipt(receipt) // Good votes are remembered, so the device finds them checked, on any core.
	var v member.Verdict
	shown := s.show(receipt.Payment.ID())
	c.afterwards = func(sent bool) {
		if s.changed(); !sent || v.Ticket == (sales.Ticket{}) {
			shown()
			return
		}
		s.turns.later(func(a member.Account) { _ = a.Told(v.Ticket) }, shown) // or else it gets its verdict again, marked as repeated
	}
	return inTurn(s.turns, func(a member.Account) (r received, err error) {
		v = member.Verdict{} // A turn that fails runs this again, and the first run's verdict is never sent.
		at := sales.Counter{AlwaysSum: true}
		if in.Bill != "" {
			bill, err := a.Issued(in.Bill)
			if err != nil {
				return r, err
			}
			at.Ref, at.Amount = bill.Ref, bill.Asked
		}
		if v, err = a.Receive(receipt, at); err != nil {
			return r, err
		}
		if bill, err := a.Issued(cmp.Or(at.Ref, v.BillPaid())); err == nil && (at.Ref != "" || bill.Ref == v.BillPaid()) {
			r.Bill = &bill
		}
		r.Answer, err = v.Answer()
		return r, err
	})
}

// show waits until no other call has a receipt's verdict on its way, so that only one of them is told that it is new.
func (s *Service) show(id protocol.SpendID) (shown func()) {
	mine := make(chan struct{})
	for {
		other, taken := s.showing.LoadOrStore(id, mine)
		if !taken {
			return func() { s.showing.Delete(id); close(mine) }
		}
		<-other.(chan struct{})
	}
}

// requestPatience is longer than a member's, since nobody is waiting at a counter.
const requestPatience = 3 * time.Second

func (s *Service) pay(c *call) (_ any, err error) {
	var in struct {
		ID      string              `json:"id"`
		To      *protocol.AccountID `json:"to"`
		Request string              `json:"request"`
		Amount  protocol.Amount     `json:"amount"`
		Ref     string              `json:"ref"`
		Anyway  bool                `json:"anyway"`
	}
	if err := c.read(maxBody, &in); err != nil {
		return nil, err
	}
	var draft member.Draft
	if in.To != nil {
		draft.To, draft.Ref = *in.To, in.Ref
	} else {
		draft, err = s.own.Read(in.Request)
	}
	if err := cmp.Or(member.CheckID(in.ID), err); err != nil {
		return nil, err
	}
	if draft.Anyway = in.Anyway; !draft.Afar {
		draft.Patience = requestPatience
	}
	s.own.Ask(c.Context(), s.Client, &draft)
	if draft.Amount, err = draft.Payable(member.Offer{Amount: in.Amount, Unattended: true}); err != nil {
		return nil, err
	}
	return s.save(c, in.ID, draft)
}

func (s *Service) refund(c *call) (any, error) {
	var in struct {
		ID       string          `json:"id"`
		Payment  string          `json:"payment"`
		Amount   protocol.Amount `json:"amount"`
		Discount bool            `json:"discount"`
	}
	if err := c.read(maxBody, &in); err != nil {
		return nil, err
	}
	original, err := protocol.ParseSpend(in.Payment)
	if err != nil {
		return nil, protocol.Errorf(protocol.Malformed, `"payment" must be the id of one of a bill's payments, such as 3:17`)
	} else if err := member.CheckID(in.ID); err != nil {
		return nil, err
	}
	draft, err := s.own.DraftRefundAs(device.Name{Text: in.ID}, original, in.Amount)
	if err != nil {
		return nil, err
	}
	draft.Discount = in.Discount
	return s.save(c, in.ID, draft)
}

type paid struct {
	device.Paid
	Payment   string  `json:"payment"`
	NoteCutTo *string `json:"note_cut_to,omitzero"`
}

// save takes no part in a turn, since it may wait for credit.
func (s *Service) save(c *call, id string, draft member.Draft) (any, error) {
	defer s.changed()
	ctx, cancel := client.Patiently(c.Context(), client.FetchTimeout)
	defer cancel()
	draft.Wanted = c.Context()
	saved, err := s.own.Pay(ctx, s.Client, device.Name{Text: id}, draft)
	if client.DoesNotFit(err) && !saved.Fetched {
		return nil, unanswered{err}
	}
	answer := paid{Paid: saved.Paid, Payment: saved.ID}
	if draft.NoteCut {
		answer.NoteCutTo = &draft.Note
	}
	return answer, err
}

type events struct {
	Events []member.Event `json:"events"`
	Cursor string         `json:"cursor"`
}

func (s *Service) events(c *call) (any, error) {
	limit, wait := c.number("limit"), c.number("wait")
	after, err := sales.ParsePlace(c.URL.Query().Get("after"))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), time.Duration(wait)*time.Second)
	defer cancel()
	for {
		news := s.news.listen()
		list, err := inTurn(s.turns, func(a member.Account) ([]member.Event, error) { return a.Events(after, limit) })
		if len(list) > 0 {
			after = list[len(list)-1].Place
		}
		if err != nil || len(list) > 0 || ctx.Err() != nil {
			return events{list, after.String()}, err
		}
		select {
		case <-news:
		case <-time.After(lookEvery):
		case <-ctx.Done():
		case <-s.Stopping:
			cancel()
		}
	}
}

type status struct {
	Account   protocol.AccountID `json:"account"`
	Device    protocol.DeviceID  `json:"device"`
	Saved     uint64             `json:"saved"`
	Confirmed uint64             `json:"confirmed"`
	Remaining protocol.Amount    `json:"remaining"`
	Waiting   int                `json:"receipts_waiting"`
	Stopped   protocol.Code      `json:"stopped,omitzero"`
	Notices   []device.Notice    `json:"notices,omitempty"`
	standing
}

func (s *Service) status(*call) (any, error) {
	return inTurn(s.turns, func(a member.Account) (status, error) {
		d, statusErr := a.Device.Status()
		notices, err := a.Device.Notices()
		standing, _ := s.standing(a) // a damaged table must not hide the rest
		return status{d.Account, d.Device, d.Saved, d.Confirmed, d.Remaining, d.Waiting, d.Stopped, notices, standing}, cmp.Or(statusErr, err)
	})
}
