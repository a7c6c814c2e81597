package main

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// A device's folder keeps the last view of its account, and the newest lines of its statement. Both can be
// fetched again, so a device carries on without one that is missing or damaged.
const lastSeenName, lastNewsName = "account.json", "statement.json"

func lastNews(dir string) (lines []protocol.Line) {
	if getJSON(filepath.Join(dir, lastNewsName), &lines) != nil {
		return nil
	}
	return lines
}

func lastSeen(dir string) *protocol.AccountView {
	view := new(protocol.AccountView)
	if getJSON(filepath.Join(dir, lastSeenName), view) != nil {
		return nil
	}
	return view
}

func (s *session) keep(name string, v any) {
	if err := putJSON(keyfile.Replace, filepath.Join(s.flags.device, name), v); err != nil {
		slog.Warn("the account could not be noted in the device's folder", "error", err)
	}
}

// refresh syncs the session's device, and keeps what it hears of the account in the device's folder.
func (s *session) refresh(o client.ReconnectOptions) (client.Reconnected, error) {
	known := lastNews(s.flags.device)
	o.Till = true
	return s.Refresh(s.ctx, s.device, o, known, func(r client.Reconnected) error {
		if r.Account == nil {
			return nil
		}
		s.keep(lastSeenName, r.Account)
		news, whole := r.News, len(r.News) > 0 || known == nil && r.MaxNews > 0
		if len(news) == recentPayments && known != nil {
			news, whole = s.linesSince(client.HeightOf(known))
		}
		if whole { // if lines were missing, a bill that was paid in them would seem to be owed
			s.keep(lastNewsName, s.worthKeeping(append(orEmpty(news), known...)))
		}
		return nil
	})
}

// linesSince reads the statement above a height, newest first, and reports whether it got it all.
func (s *session) linesSince(height uint64) (lines []protocol.Line, whole bool) {
	for line, err := range s.firstLines(s.reader().Statement(s.ctx, protocol.Query{Account: s.account, Newest: true, Since: height}), 0) {
		if err != nil {
			return nil, false
		}
		lines = append(lines, line)
	}
	return lines, true
}

// worthKeeping returns the newest lines, and all the older parts of bills that are open or have a part among those.
func (s *session) worthKeeping(lines []protocol.Line) []protocol.Line {
	open, _ := s.device.OpenBills(lines)
	newest, bills := min(len(lines), recentPayments), map[string]bool{}
	for _, bill := range open {
		bills[bill.Ref] = true
	}
	for _, line := range lines[:newest] {
		bills[device.FirstRef(line.Ref)] = strings.HasPrefix(line.Ref, "till-")
	}
	return append(lines[:newest], slices.DeleteFunc(lines[newest:], func(line protocol.Line) bool { return !bills[device.FirstRef(line.Ref)] })...)
}

func (s *session) readAccount() (*protocol.AccountView, error) {
	view, err := s.reader().Account(s.ctx, s.account)
	if err == nil && s.device != nil {
		s.keep(lastSeenName, view)
	}
	return view, err
}

// ago gives a time with its age.
func ago(t protocol.Time) string {
	age := max(0, time.Since(t.Std()))
	words := counted(int(age.Minutes()), "minute")
	if age >= 48*time.Hour {
		words = counted(int(age.Hours()/24), "day")
	} else if age >= 2*time.Hour {
		words = counted(int(age.Hours()), "hour")
	}
	return fmt.Sprintf("%s (%s ago)", when(t.Std()), words)
}

// explainGap adds to a refusal where the rest of the credit was last seen, and the ways to pay all the same.
func explainGap(refusal error, d *device.Device, dir string, amount protocol.Amount, fetched bool) error {
	status, err := d.Status()
	view := lastSeen(dir)
	gap := client.GapOf(status, view, amount, time.Now())
	if err != nil || gap.Free == 0 && len(gap.Others) == 0 && gap.TiedUp == 0 {
		return refusal
	}
	cause, _, _ := strings.Cut(refusal.Error(), ";")
	if status.Expired {
		cause = refusal.Error() // keep the advice to sync, which must come first
	}
	if self, found := client.DeviceIn(view, status.Device); found && self.Cap < amount {
		return cli.Errorf(protocol.CodeOf(refusal), "%s; its cap is %s a day, so pay from another device, or raise that with `tallyline device cap`", cause, self.Cap)
	}
	var places []string
	for _, other := range gap.Others {
		places = append(places, fmt.Sprintf("device %d (%s) had %s", other.Device, other.Name, other.Escrow))
	}
	if gap.Free > 0 {
		places = append(places, fmt.Sprintf("%s was on no device", gap.Free))
	}
	if gap.TiedUp > 0 {
		places = append(places, fmt.Sprintf("%s was tied up on lost or expired devices", gap.TiedUp))
	}
	ways := waysToPay(gap, fetched)
	if client.CouldBeMain(status, view) {
		ways += "; if you pay mostly from this device, `tallyline device main` and `sync --want auto` give it a larger share"
	}
	return cli.Errorf(protocol.CodeOf(refusal), "%s; as of %s, %s; %s", cause, ago(gap.AsOf), strings.Join(places, ", "), ways)
}

// waysToPay advises only what would have been enough. fetched says that the committee has just answered a fetch.
func waysToPay(gap client.Gap, fetched bool) string {
	var elsewhere protocol.Amount
	for _, other := range gap.Others {
		elsewhere += other.Escrow
	}
	var ways []string
	// A part is not advised if one device could pay it all, as that one might then do so from the old request.
	if gap.Missing > 0 && elsewhere >= gap.Missing && gap.Fits > 0 && gap.Others[0].Escrow < gap.Fits+gap.Missing {
		ways = append(ways, fmt.Sprintf("pay %s here with --part and %s from another device", gap.Fits, gap.Missing))
	} else if elsewhere >= gap.Missing {
		ways = append(ways, "pay from another device")
	}
	switch {
	case gap.Free >= gap.Missing && fetched:
		ways = append(ways, "look in `tallyline balance` for a cap or an order that keeps the free credit from this device")
	case gap.Free >= gap.Missing:
		ways = append(ways, "use --fetch where there is signal")
	case len(ways) > 0:
	case elsewhere+gap.Free >= gap.Missing:
		return "where there is signal, `surrender` on the others and use --fetch"
	default:
		return "even together that was too little"
	}
	return strings.Join(ways, ", or ")
}
