package wallet

import (
	"cmp"
	"context"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A Phase is how far the wallet is from being able to pay.
type Phase string

const (
	PhaseNew       Phase = "new"
	PhaseEnrolling Phase = "enrolling"
	PhaseSheet     Phase = "sheet" // the recovery sheet is still to be printed
	PhaseLocked    Phase = "locked"
	PhaseReady     Phase = "ready"
	PhaseRetired   Phase = "retired"
)

// A View is all that the screens show.
type View struct {
	Phase        Phase  `json:"phase"`
	Cooperative  string `json:"cooperative"`
	Rules        int    `json:"rules"` // their version, as far as the device knows
	MayStartOver bool   `json:"mayStartOver"`
	Unconfirmed  int    `json:"unconfirmed"`
	Unsent       int    `json:"unsent"` // those of them that are the device's own payments

	Account     protocol.AccountID `json:"account"`
	Device      protocol.DeviceID  `json:"device"`
	Name        string             `json:"name"`
	Remaining   protocol.Amount    `json:"remaining"`
	Expires     protocol.Time      `json:"expires"` // on the device's clock; 0 with no grant
	Expired     bool               `json:"expired"`
	Stopped     protocol.Code      `json:"stopped"`
	Dropped     bool               `json:"dropped"` // as in device.Status; see Rejoin
	Notices     []device.Notice    `json:"notices"` // until Seen
	Shown       Shown              `json:"shown"`   // the same, to give to Seen
	Want        *protocol.Amount   `json:"want"`    // what the member has asked it to carry; null is automatic
	Online      bool               `json:"online"`
	ReceiveOnly bool               `json:"receiveOnly"`
	TiedUp      client.TiedUp      `json:"tiedUp"`

	MayHaveExpired bool `json:"mayHaveExpired"`
	ClockSlow      bool `json:"clockSlow"`
	Outdated       bool `json:"outdated"`

	Balance  protocol.Amount               `json:"balance"`
	Arriving protocol.Amount               `json:"arriving"`
	Funds    *protocol.AccountView         `json:"funds"`
	Names    map[protocol.AccountID]string `json:"names"`
	Payments []*Payment                    `json:"payments"`
	Standing []sales.Standing              `json:"standing"`
	Carrying Carrying                      `json:"carrying"`
	// Unreadable is why the balance or the payments could not be read, if they could not.
	Unreadable protocol.Code `json:"unreadable"`
	// HistoryLacks says that older payments are still to be fetched, with FillHistory.
	HistoryLacks bool `json:"historyLacks"`
	// HistoryLacksNews says that some of those have come since an earlier sync, or that a bill needs them.
	HistoryLacksNews bool `json:"historyLacksNews"`
	// HistoryProgress says how far the fetching has got.
	HistoryProgress *sales.Catching `json:"historyProgress,omitzero"`
	// HistoryBehind says that the newest payments may be missing, until a Sync reads them.
	HistoryBehind bool `json:"historyBehind"`
}

// View needs no network, and its work does not grow with the history. A table that cannot be read must not keep the member from paying.
func (w *Wallet) View(ctx context.Context, _ None) (View, error) {
	book, bookErr := w.bookToShow()
	status, statusErr := w.device.Status()
	summary, summaryErr := w.own.Summary()
	payments, paymentsErr := w.worthShowing(ctx, book)
	notices, err := w.device.Notices()
	if err := cmp.Or(bookErr, statusErr, err); err != nil {
		return View{}, err
	}
	heard := summary.Heard
	notices = slices.DeleteFunc(notices, func(n device.Notice) bool { return n.Kind == device.DeviceStopped }) // Stopped says it for good
	v := View{
		Phase: w.phase(book, status), Cooperative: w.config.Roster.Charter.Name, Rules: w.device.Roster().Committee().Rules,
		MayStartOver: erasable(book, status, notices), Unconfirmed: unconfirmed(status), Unsent: int(status.Saved - status.Confirmed),
	}
	v.Account, v.Device, v.Remaining, v.Expired = status.Account, status.Device, status.Remaining, status.Expired
	v.Stopped, v.Funds, v.Names = cmp.Or(status.Stopped, heard.Stopped), heard.Account, book.Names
	v.Notices, v.Online = append([]device.Notice{}, notices...), status.Online
	v.Shown, v.Dropped = Shown{v.Notices}, status.Dropped
	v.MayHaveExpired, v.ClockSlow, v.Outdated = status.MayHaveExpired, status.Slow > 0, status.Outdated
	if heard.Account != nil {
		self, _ := client.DeviceIn(heard.Account, v.Device)
		v.Name, v.TiedUp, v.ReceiveOnly = heard.Account.Name, client.TiedUpIn(heard.Account), self.ReceiveOnly
	}
	if !status.Expires.IsZero() {
		v.Expires = protocol.TimeOf(status.Expires)
	}
	if status.Want != device.Automatic {
		v.Want = &status.Want
	}
	v.Balance, v.Arriving, v.Unreadable = summary.Balance, summary.Arriving, protocol.CodeOf(cmp.Or(summaryErr, paymentsErr))
	v.Payments, v.HistoryLacks, v.HistoryBehind, v.HistoryProgress = payments, summary.Lacks, summary.Behind, summary.Catching
	if summary.Lacks {
		v.HistoryLacksNews, _ = device.FromTable(w.device, (*sales.Table).LacksNews) // Unreadable tells of a failure
	}
	v.Standing, v.Carrying = append([]sales.Standing{}, summary.Standing...), w.carrying()
	return v, nil
}

func (w *Wallet) phase(book notebook, status device.Status) Phase {
	switch {
	case book.Joining != nil:
		return PhaseEnrolling
	case status.Device == 0:
		return PhaseNew
	case book.Sheet && w.hasRecoveryKey():
		return PhaseSheet
	case book.Retired:
		return PhaseRetired
	}
	return PhaseReady
}

func unconfirmed(status device.Status) int {
	return int(status.Saved-status.Confirmed) + status.Waiting
}

// worthShowing lists the newest payments, and then older ones that are pending, were refused or wait.
func (w *Wallet) worthShowing(ctx context.Context, book notebook) ([]*Payment, error) {
	const mostTroubled = 500
	newest, newestErr := w.search(ctx, book, member.Search{Limit: recent})
	older, err := w.own.Troubled(mostTroubled)
	older = slices.DeleteFunc(older, func(p *Payment) bool {
		return slices.ContainsFunc(newest.Payments, func(n *Payment) bool { return n.ID == p.ID })
	})
	book.hideStrangers(older...)
	return append(append([]*Payment{}, newest.Payments...), older...), cmp.Or(newestErr, err)
}
