package main

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

const syncHelp = `Have this device's payments confirmed, and refill its grant.

It also learns what became of the receipts that the device keeps, and hands in
those that the ledger lacks. If the nodes have no room for them, as may happen
after an outage, it says when to sync again. With --wait it comes back by itself.

A sync can be cut off or repeated at any moment, and the device can pay all the
while. If the payments are confirmed but the refill is refused, the sync still
succeeds, and says why.`

const wantHelp = "the `AMOUNT` that this device is to carry from now on, or auto to leave that to its habits"

func syncCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sync --device DIR",
		Short: "Have this device's payments confirmed, and refill its grant",
		Long:  syncHelp,
		Args:  cobra.NoArgs,
	}
	var want protocol.Amount
	// --want fixes what the device carries, even out of the credit that is kept free. It is off since a
	// fixed amount is kept from the account's other devices. Set it before a known large payment with no
	// signal. journal/grant-sizing.md has the sizing that it overrides.
	cmd.Flags().Func("want", wantHelp, func(text string) (err error) {
		want, err = device.ParseWant(text)
		return err
	})
	// --hand-in saves a second visit when the nodes are short of room. It is off since a crowd that
	// stays in line slows everybody's refills (journal/one-visit.md). Use it if signal will be brief.
	handIn := cmd.Flags().Bool("hand-in", false, "hand in the kept receipts now, even if that means waiting for the nodes to have room")
	wait := cmd.Flags().Bool("wait", false, "if the nodes have no room for the kept receipts, come back until they have")
	return online(cmd, byDevice, func(s *session, _ []string) (cli.Result, error) {
		if cmd.Flags().Changed("want") {
			if err := s.device.SetWant(want); err != nil {
				return nil, err
			}
		}
		why := client.Routine
		if *handIn {
			why = client.Urgent
		}
		r, err := s.refresh(why, nil)
		own := member.Account{Device: s.device}
		unnoted := own.NoteDue()
		standing := own.AfterSync(s.ctx, s.Client, &r)
		if unnoted == nil {
			standing = nil // untold finds them, unless another sync has listed them
		}
		if *wait && err == nil {
			if r, err = s.waitForRoom(r); err != nil {
				return nil, fmt.Errorf("the device synced, but could not come back for its receipts: %w", err)
			}
		}
		switch {
		case protocol.CodeOf(err) == protocol.NewerVersion:
			return nil, fmt.Errorf("this device can go on paying what is left of its grant, but its sync did not finish: %w", err)
		case !r.Refilled:
			return nil, err
		case err != nil && *handIn && r.Settled.Waiting > 0:
			return nil, fmt.Errorf("the device synced, but its receipts were not handed in: %w", err)
		}
		return syncResultOf(cmd, own, r, standing, err != nil), nil
	})
}

// syncResultOf words what a sync or a parcel has brought. failed says that it was refilled, and then met an error.
func syncResultOf(cmd *cobra.Command, own member.Account, r client.Exchanged, standing []member.Instalment, failed bool) syncResult {
	bills, standing := untold(cmd, own, r.Bills, standing)
	lag, _ := own.Lag() // the sync met the same error
	lag.Behind = lag.Behind || failed
	result := syncResult{
		status: statusOf(r.Synced.Status), Refusal: r.Synced.Refusal, Next: r.Next, unreleased: r.Synced.Unreleased, Bills: bills, Standing: standing, Lag: lag,
		Balance: r.Synced.Balance, Paid: spelt(r.Settled.Paid), Refused: spelt(r.Settled.Refused), HandedIn: r.Settled.HandedIn, ComeBack: int(r.ComeBack.Seconds()),
	}
	if r.Account != nil && !r.Account.SalesOnly {
		result.Balance = &r.Account.Balance
		if gap := client.GapOf(r.Synced.Status, r.Account, 0, time.Now()); len(gap.Others) == 0 {
			result.tiedUp = gap.TiedUp
		}
	}
	result.notices = noticesOf(own.Device)
	return result
}

// untold lists the paid bills and standing orders that no sync has printed yet. They count as told only once the command has printed its answer.
func untold(cmd *cobra.Command, own member.Account, justHeard []sales.PaidBill, unnoted []member.Instalment) ([]sales.PaidBill, []member.Instalment) {
	unlock, err := takeTurn(filepath.Join(folderOf(cmd), "running-sync"))
	if err != nil {
		return nil, unnoted // the next sync lists the rest
	}
	bills, billsErr := own.Untold(justHeard)
	standing, err := own.UntoldInstalments()
	if billsErr != nil {
		bills = nil
	}
	if err != nil || len(unnoted) > 0 {
		standing = unnoted
	}
	if len(bills)+len(standing) == 0 {
		unlock()
		return nil, nil
	}
	cmd.PostRun = func(*cobra.Command, []string) {
		defer unlock()
		_ = own.ToldOf(bills)             // or else they come again, marked as repeated
		_ = own.ToldInstalments(standing) // or else they come again
	}
	return bills, standing
}

// waitForRoom keeps a sync's appointments for as long as the nodes have no room for its receipts.
func (s *session) waitForRoom(r client.Exchanged) (_ client.Exchanged, err error) {
	for err == nil && r.Appointment.PutOff() {
		r, err = s.comeBack(r)
	}
	return r, err
}

// comeBack keeps a sync's appointment, and returns what the two have learnt between them.
func (s *session) comeBack(last client.Exchanged) (client.Exchanged, error) {
	s.watchdog.Stop()
	if err := s.Await(client.WithProgress(s.ctx, func() {}), last.Appointment); err != nil {
		return last, err
	}
	s.progressed()
	r, err := s.refresh(client.Returning, last.Appointment)
	if err == nil && !r.Refilled && r.Appointment.PutOff() { // It has given way to refills.
		last.Appointment, last.ComeBack = r.Appointment, r.ComeBack
		return last, nil
	}
	r.Include(last)
	return r, err
}

func surrenderCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "surrender --device DIR",
		Short: "Sync, and give the grant back for the account's other devices to use",
		Args:  cobra.NoArgs,
	}, byDevice, func(s *session, _ []string) (cli.Result, error) {
		synced, err := s.GiveBack(s.ctx, s.device)
		return syncResult{status: statusOf(synced.Status)}, err
	})
}

type syncResult struct {
	status
	member.Lag                     // Behind says that it could not fetch or store all its news
	Refusal    protocol.Code       `json:"refill_refused,omitzero"`
	Next       client.Next         `json:"next_parcel,omitzero"`
	Paid       []device.Received   `json:"receipts_paid,omitempty"`
	Refused    []device.Received   `json:"receipts_refused,omitempty"`
	Bills      []sales.PaidBill    `json:"bills_paid,omitempty"`
	Standing   []member.Instalment `json:"standing_paid,omitempty"`
	HandedIn   int                 `json:"handed_in,omitzero"`
	ComeBack   int                 `json:"come_back_s,omitzero"` // when to sync again, for the receipts that wait
	Balance    *protocol.Amount    `json:"balance,omitzero"`     // the account's, if signal lasted
	unreleased protocol.Amount
	tiedUp     protocol.Amount // if no other device has credit to give back
}

func (r syncResult) Text(w io.Writer) {
	if r.Confirmed > 0 {
		fmt.Fprintf(w, "Confirmed up to entry %d. ", r.Confirmed)
	}
	if r.Stopped != protocol.OK && slices.ContainsFunc(r.Notices, func(n device.Notice) bool { return n.Kind == device.DeviceStopped && n.Why == r.Stopped }) {
		fmt.Fprintln(w, "This device pays no more.") // The notice follows, and says why.
	} else {
		fmt.Fprintln(w, r.grant())
	}
	if r.Refusal == protocol.NoCredit && r.tiedUp > 0 {
		fmt.Fprintf(w, "No refill: %s is tied up on devices that are lost or expired; `tallyline balance` says how it comes back.\n", r.tiedUp)
	} else if r.Refusal != protocol.OK && r.Refusal != r.Stopped && r.Next != client.Renew && r.Next != client.Overtaken {
		fmt.Fprintf(w, "No refill: %v.\n", r.Refusal.Err())
	}
	printNextParcel(w, r.Next, r.unreleased)
	var sum protocol.Amount
	var count int
	for _, p := range r.Paid {
		if p.Why == protocol.OK {
			sum, count = sum+p.Amount, count+1
		} else {
			fmt.Fprintf(w, "Payment %s, of %s, is confirmed, but may have been counted before, here or at another device.\n", spendName(p.SpendID), p.Amount)
		}
	}
	if count > 0 {
		fmt.Fprintf(w, "Confirmed %s, for %s.\n", counted(count, "receipt"), sum)
	}
	printPaidBills(w, r.Bills)
	printCatching(w, r.History)
	for _, one := range r.Standing {
		fmt.Fprintf(w, "Paid %s to %s, as entry %d, for the standing order %q of %s.\n", one.Amount, accountName(one.To), one.Seq, one.ID, one.Day)
	}
	if r.Waiting > 0 {
		fmt.Fprintf(w, "Still waiting for %s. `tallyline payments` says why, if handing in was not enough.\n", counted(r.Waiting, "receipt"))
	}
	if r.ComeBack > 0 {
		fmt.Fprintf(w, "Sync again in %v.\n", time.Duration(r.ComeBack)*time.Second)
	}
}
