package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// An order that gets no answer may yet be carried out. So each is saved beside the key before it is sent, and stays
// there until its answer has been printed. The same command then sends the same order, which counts once.

const unansweredSuffix = ".unanswered"

// retryGap is how long after one try the same command is surely another try, and not next week's payment.
const retryGap = time.Hour

// keyPaths lists the files of the session's keys, and not links to them.
func (s *session) keyPaths() (paths []string) {
	for _, path := range append([]string{s.flags.recovery}, s.flags.stewards...) {
		if target, _ := filepath.EvalSymlinks(path); path != "" {
			paths = append(paths, cmp.Or(target, path))
		}
	}
	return paths
}

func (s *session) unansweredPath(key string, wish any) string {
	return fmt.Sprintf("%s.%s%s", key, steward.WishID(s.Roster().Ledger, wish), unansweredSuffix)
}

// resume returns the orders that an earlier command with the same wish got no answer to, or nil.
func (s *session) resume(wish any) (steward.Orders, error) {
	for _, key := range s.keyPaths() {
		file, err := readOrderFile(s.unansweredPath(key, wish), s.Roster())
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		info, err := os.Stat(file.path)
		if err != nil {
			return nil, err
		}
		if s.lastTry = info.ModTime(); time.Since(s.lastTry) < retryGap { // After a gap, no further try makes it surely the same order.
			if err := os.Chtimes(file.path, time.Time{}, time.Now()); err != nil {
				return nil, err
			}
		}
		fmt.Fprintf(os.Stderr, "This order got no answer at %s. It is sent again, and counts only once.\n", when(s.lastTry))
		s.unanswered, s.resumed = append(s.unanswered, file.path), true
		return file.orders, nil
	}
	return nil, nil
}

// finish sends again what an earlier command with the same wish got no answer to. It keeps an old answer from passing
// for that to a new order. If it returns neither a result nor an error, a new order is needed.
func (s *session) finish(wish any) (cli.Result, error) {
	orders, err := s.resume(wish)
	if orders == nil {
		return nil, err
	}
	result, err := s.send(orders)
	if p, proposed := result.(proposalSummary); err != nil || proposed && p.State != steward.Done {
		return result, err
	}
	action := orders[0].Action
	afresh := action.OnlySets()               // What it set may have been changed since.
	if action.Kind == protocol.AppointClerk { // Appointing the same one twice would refill the count.
		in, err := s.inbox()
		if err != nil {
			return nil, err
		}
		afresh = in.Clerk.Key != action.Clerk.Key
	}
	if afresh {
		fmt.Fprintln(os.Stderr, "It has been carried out, but may have been overruled since, so it is given afresh.")
		s.forgetAnswered()
		s.resumed = false
		return nil, nil
	} else if time.Since(s.lastTry) >= retryGap {
		return nil, cli.Errorf("done_before", "the same order got no answer at %s, and has been carried out once; no second one was given, "+
			"so run this again only if you want another", when(s.lastTry))
	} else if action.AtOnce {
		fmt.Fprintln(os.Stderr, "Its month has been charged. The dues may have been changed since, so they are set afresh, with no second charge.")
		charged := s.unanswered // It stays if this fails in any way, or the next try would charge again.
		s.unanswered, action.AtOnce = nil, false
		if result, err = s.order(action); err == nil {
			s.unanswered = append(s.unanswered, charged...)
		}
	}
	return result, err
}

// keep saves orders that are about to be sent, signed by keys.
func (s *session) keep(wish any, orders steward.Orders, keys ...ed25519.PrivateKey) error {
	file := &orderFile{s.unansweredPath(s.keyPaths()[0], wish), s.Roster(), orders}
	if err := orders.Check(s.Roster().Ledger); err != nil {
		return err
	}
	orders.Sign(s.Roster().Ledger, keys...)
	if err := file.create(); err != nil {
		return fmt.Errorf("nothing was sent, since the order cannot be kept beside the key until it is answered (use --draft FILE, or move the key): %w", err)
	}
	s.unanswered = append(s.unanswered, file.path)
	return nil
}

// approve is propose for orders that already exist. It keeps those that set something, since this signature may be
// the last that they need, and the inbox knows nothing of one that a node holds back.
func (s *session) approve(orders steward.Orders) (cli.Result, error) {
	if action := orders[0].Action; action.Overrules(action) {
		id := protocol.BatchOf(s.Roster().Ledger, orders)
		for _, order := range orders {
			if err := s.settleBefore(order.Action, id); err != nil {
				return nil, err
			}
		}
		orders.Sign(s.Roster().Ledger, s.keys...)
		file := &orderFile{s.unansweredPath(s.keyPaths()[0], id), s.Roster(), orders}
		if err := file.save(); err != nil {
			return nil, fmt.Errorf("nothing was approved, since the order cannot be kept beside the key until it is answered (move the key): %w", err)
		}
		s.unanswered = append(s.unanswered, file.path)
	}
	return s.propose(orders)
}

// settleBefore gets the answer to each unanswered order that action overrules, so that none can arrive after it.
// If the action is that of a proposal, own is its ID.
func (s *session) settleBefore(action protocol.Action, own ...protocol.ShortHash) error {
	overruled := func(o *protocol.Order) bool { return action.Overrules(o.Action) }
	for _, key := range s.keyPaths() {
		files, _ := os.ReadDir(filepath.Dir(key)) // keep reports a folder that is of no use
		for _, f := range files {
			if !strings.HasPrefix(f.Name(), filepath.Base(key)+".") || !strings.HasSuffix(f.Name(), unansweredSuffix) {
				continue
			}
			file, err := readOrderFile(filepath.Join(filepath.Dir(key), f.Name()), s.Roster())
			if err != nil || !slices.ContainsFunc(file.orders, overruled) || slices.Contains(own, protocol.BatchOf(s.Roster().Ledger, file.orders)) {
				continue // An error means that it is for another ledger, or has just been answered.
			}
			for _, earlier := range file.orders {
				fmt.Fprintf(os.Stderr, "The order to %s got no answer. It is sent again first, so that it cannot undo this one.\n", earlier.Action.Describe())
				if answer, err := s.SubmitOrder(s.ctx, earlier); answer == nil && !s.isAnswer(err) {
					return err
				}
			}
			if !file.orders[0].Action.AtOnce { // or its own command, run again, would charge another month
				if err := os.Remove(file.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
		}
	}
	return nil
}

// isAnswer reports whether err is nil or a refusal, and so says what became of an order.
func (s *session) isAnswer(err error) bool {
	return err == nil || s.ctx.Err() == nil && !slices.Contains([]protocol.Code{protocol.Unavailable, "failed"}, protocol.CodeOf(err))
}

// explain tells the steward what a command's error means for the orders that it has kept.
func (s *session) explain(err error) error {
	switch {
	case len(s.unanswered) > 0 && !s.isAnswer(err):
		s.unanswered = nil // so they stay
		return fmt.Errorf("the order may yet take effect; run the same command again, which will not do it twice: %w", err)
	case s.resumed && protocol.CodeOf(err) == protocol.OrderExpired:
		return protocol.Errorf(protocol.OrderExpired, "the same order got no answer long ago, and the ledger no longer says what became of it; "+
			"look whether it took effect, since running this again gives a new order")
	}
	return err
}

// forgetAnswered is for when the order was refused, or its answer has been printed. A failure here must not make an order look refused.
func (s *session) forgetAnswered() {
	for _, path := range s.unanswered {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintf(os.Stderr, "Delete %s, or the same command will only repeat this answer: %v.\n", path, err)
		}
	}
	s.unanswered = nil
}
