package liar

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// A service tells a liar's lies to devices.
type service struct {
	*node.Node
	liar *Liar
	// These are the first that the node gave. They are genuine, but grow ever more out of date.
	oldConfirmation, oldCertificate atomic.Pointer[[]byte]
}

func (s *service) dawdle(ctx context.Context) {
	if s.liar.tells(workload.LieSlow) {
		s.liar.count("held_answers", 1)
		_ = throttle.Sleep(ctx, longHold) // a caller that has gone hears nothing either way
	}
}

func (s *service) Submit(ctx context.Context, command []byte) ([]byte, error) {
	l := s.liar
	defer s.dawdle(ctx)
	l.remember(command)
	split := l.tells(workload.LieSplit) && l.turn(2) == 0
	switch {
	case split:
	case l.tells(workload.LieYes):
		l.count("oversized_grants", 1)
		return l.confirm(s.sayYes(command), s.outcome()), nil
	case l.tells(workload.LieJunk):
		return s.junkConfirmation(ctx, command)
	}
	raw, err := s.Node.Submit(ctx, command)
	if err != nil {
		return nil, err
	}
	s.oldConfirmation.CompareAndSwap(nil, &raw)
	if f, err := protocol.DecodeConfirmation(raw); split && err == nil {
		l.count("rival_confirmations", 1)
		return l.confirm(s.sayYes(command), f.Outcome), nil
	}
	return raw, nil
}

// sayYes returns the result that a device would most like, unchecked.
func (s *service) sayYes(command []byte) protocol.Result {
	result := protocol.Result{Command: protocol.CommandID(command)}
	if m, err := protocol.DecodeCommand(s.Roster().Ledger, command); err == nil && m.Sync != nil {
		segment, number := &m.Sync.Segment, m.Sync.Request.Number
		result.Standing = &protocol.Standing{
			Device: segment.Device, Key: m.Sync.Key, Tip: segment.Last(), TipHead: protocol.ShortHead(segment.HeadAt(segment.Last())),
			Allowance: windfall, Keep: windfall, Granted: number, Request: number, Expires: protocol.TimeOf(time.Now().AddDate(1, 0, 0)),
			Lifetime: s.Roster().Committee().GrantLifetime,
		}
	}
	return result
}

// outcome is a likely next outcome.
func (s *service) outcome() protocol.Outcome {
	health := s.Health()
	return protocol.Outcome{Epoch: health.Epoch, Height: health.Applied + 1, Time: protocol.TimeOf(time.Now())}
}

func (s *service) junkConfirmation(ctx context.Context, command []byte) ([]byte, error) {
	l := s.liar
	switch old := s.oldConfirmation.Load(); l.turn(4) {
	case 0:
		return nil, s.falseRefusal()
	case 1:
		if old != nil {
			l.count("stale_confirmations", 1)
			return *old, nil
		}
	case 2: // the real signatures, under a result that they do not cover
		raw, err := s.Node.Submit(ctx, command)
		if f, _ := protocol.DecodeConfirmation(raw); err == nil {
			s.oldConfirmation.CompareAndSwap(nil, &raw)
			l.count("altered_confirmations", 1)
			f.Result = s.sayYes(command)
			f.Result.Account++
			return f.Encode(), nil
		}
	}
	l.count("forged_confirmations", 1)
	return garble(l.confirm(s.sayYes(command), s.outcome())), nil
}

var falseCodes = []protocol.Code{protocol.BadSignature, protocol.UnknownDevice, protocol.Barred, protocol.StaleHeight, protocol.Busy}

// falseRefusal is the same from all liars in any one second, so that they back each other up.
func (s *service) falseRefusal() error {
	s.liar.count("false_refusals", 1)
	code := falseCodes[time.Now().Unix()%int64(len(falseCodes))]
	return &protocol.Error{Code: code, Message: code.Err().Error(), RetryAfter: time.Hour}
}

// Crowded has a slow liar ask every device to put off its reads.
func (s *service) Crowded() bool { return s.liar.tells(workload.LieSlow) || s.Node.Crowded() }

// Wait has a slow liar never say that it is time, and a liar who sends junk always say so.
func (s *service) Wait(ctx context.Context, wait client.Wait, caller api.Waiter) (client.Advice, error) {
	switch {
	case s.liar.tells(workload.LieSlow):
		s.liar.count("held_answers", 1)
		err := throttle.Sleep(ctx, min(wait.For, client.LongestCall))
		return client.Advice{Word: client.NotYet}, err
	case s.liar.tells(workload.LieJunk):
		s.liar.count("false_answers", 1)
		return client.Advice{Word: client.ReadNow}, nil
	}
	return s.Node.Wait(ctx, wait, caller)
}

func (s *service) Read(ctx context.Context, query []byte) ([]byte, error) {
	l := s.liar
	defer s.dawdle(ctx)
	junk := l.tells(workload.LieJunk)
	if junk && l.turn(4) == 0 {
		return nil, s.falseRefusal()
	}
	if protocol.IsDelivery(query) {
		return s.deliver(ctx, query)
	}
	query, room := s.ration(query)
	raw, err := s.Node.Read(ctx, query)
	if err != nil {
		return nil, err
	}
	q, _ := protocol.VerifyQuery(s.Roster().Ledger, query) // the node has answered it
	if l.tells(workload.LieSlow) {                         // It never has room, and keeps devices away for as long as it can.
		room = &client.Room{PassedOver: len(q.HandIns), ComeBack: time.Hour}
	}
	if room != nil {
		api.Offer(ctx, *room)
	}
	// Whether to lie depends on the reader, and not on chance, so that all liars deceive the same readers.
	split := l.tells(workload.LieSplit) && (uint64(q.Key[0])+q.Height)%2 == 0
	if !junk && !split && !l.tells(workload.LieYes) {
		return raw, nil
	}
	l.count("false_answers", 1)
	raw, _ = protocol.Inflate(raw)
	answer, _ := protocol.DecodeAnswer(raw)
	answer.Body = falseBody(q, answer)
	for i, v := range answer.Votes {
		if v.Node == s.Roster().Committee().Index(l.home.PublicKey()) {
			answer.Votes[i].Signature = s.Roster().AnswerMessage(q, answer.Body).Sign(l.home.Key)
		}
	}
	if raw = answer.Encode(); junk && l.turn(4) == 0 {
		raw = garble(raw)
	}
	return raw, nil
}

// ration takes from a query all of its hand-ins, or all but one, and returns the room that the liar claims. They are not signed with it.
func (s *service) ration(query []byte) ([]byte, *client.Room) {
	l, room := s.liar, &client.Room{ComeBack: time.Hour}
	kind := "denials_of_room"
	if l.tells(workload.LieTrickle) {
		kind, room.Take = "trickles_of_room", 1
	} else if !l.tells(workload.LieFull) {
		return query, nil
	}
	q, err := protocol.VerifyQuery(s.Roster().Ledger, query)
	if err != nil || q.Kind != protocol.QueryUpdate || len(q.Spends) == 0 {
		return query, nil
	}
	l.count(kind, 1)
	if room.PassedOver = max(0, len(q.HandIns)-room.Take); room.PassedOver > 0 {
		l.count("hand_ins_passed_over", room.PassedOver)
	}
	return withHandIns(query, q.HandIns, len(q.HandIns)-room.PassedOver), room
}

// withHandIns returns a query with only the first few of its hand-ins, whose list ends it.
func withHandIns(query []byte, handIns [][]byte, few int) []byte {
	list := func(items [][]byte) []byte {
		b := binary.AppendUvarint(nil, uint64(len(items)))
		for _, item := range items {
			b = append(binary.AppendUvarint(b, uint64(len(item))), item...)
		}
		return b
	}
	return slices.Concat(query[:len(query)-len(list(handIns))], list(handIns[:few]))
}

// falseBody falsifies the node's own answer. An update makes a member rich, and all its receipts paid.
func falseBody(q *protocol.Query, truth *protocol.Answer) []byte {
	if q.Kind != protocol.QueryUpdate {
		view, _ := truth.View()
		return q.Body(falsify(view))
	}
	u, _ := truth.Update()
	u.Account.Balance, u.Rush = u.Account.Balance+windfall, !u.Rush
	for i := range u.Fates {
		u.Fates[i] = protocol.Credited
	}
	return u.Encode()
}

// falsify gives a view wrong totals and a history that stops short.
func falsify(v *protocol.View) *protocol.View {
	switch {
	case v.Account != nil:
		v.Account.Balance += windfall
		v.Account.Free += windfall
	case v.Accounts != nil:
		v.Accounts.Accounts = v.Accounts.Accounts[:len(v.Accounts.Accounts)/2]
	case v.Statement != nil:
		v.Statement = &protocol.Statement{Entries: v.Statement.Entries[:len(v.Statement.Entries)/2]}
	case v.Journal != nil:
		v.Journal = new(protocol.Journal)
	case v.Overview != nil:
		v.Overview.Credit += windfall
	}
	for i := range v.Spends {
		v.Spends[i].Confirmed, v.Spends[i].Line, v.Spends[i].Barred = true, nil, protocol.Forked
	}
	return v
}

func (s *service) Certificate() ([]byte, error) {
	defer s.dawdle(context.Background())
	raw, err := s.Node.Certificate()
	if len(raw) > 0 {
		s.oldCertificate.CompareAndSwap(nil, &raw)
	}
	if err != nil || len(raw) == 0 || !s.liar.tells(workload.LieJunk) {
		return raw, err
	}
	s.liar.count("false_certificates", 1)
	if s.liar.turn(2) == 0 {
		return *s.oldCertificate.Load(), nil
	}
	return new(s.liar.certify(s.outcome())).Encode(), nil
}

// Handovers may add a forged handover that puts a liar in sole charge.
func (s *service) Handovers(epoch uint32) [][]byte {
	l, handovers := s.liar, s.Node.Handovers(epoch)
	if !l.tells(workload.LieJunk) || l.turn(8) > 0 {
		return handovers
	}
	l.count("false_handovers", 1)
	coup := &protocol.Committee{Epoch: s.Roster().Epoch() + 1, Bylaws: s.Roster().Committee().Bylaws, Nodes: []protocol.Node{l.home.Card("Usurper")}}
	return append(slices.Clip(handovers), l.confirm(protocol.Result{Committee: coup}, s.outcome()))
}
