package device

import (
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Refusals that a device makes by itself. It also uses protocol.OverGrant for
// a payment that its grant does not cover.
const (
	GrantExpired protocol.Code = "grant_expired"
	NotEnrolled  protocol.Code = "not_enrolled"
	NoDevice     protocol.Code = "no_device"
	DeviceExists protocol.Code = "device_exists"
	CorruptLog   protocol.Code = "corrupt_log"
	BadInvoice   protocol.Code = "bad_invoice"
	AlreadyPaid  protocol.Code = "already_paid"
	NameUsed     protocol.Code = "name_used"
	OverRefund   protocol.Code = "over_refund"
	NotItsRefund protocol.Code = "not_its_refund"
	HistoryLacks protocol.Code = "history_lacks"
	Unreadable   protocol.Code = "unreadable_receipt"
)

// A device speaks of payments in the words of its table.
type (
	Progress = sales.Progress
	Received = sales.Received
)

const (
	Saved, Confirmed, Refused, Pending = sales.Saved, sales.Confirmed, sales.Refused, sales.Pending

	RestoredCopy, Stranded, OutsideTerms, NoReceipt            = sales.RestoredCopy, sales.Stranded, sales.OutsideTerms, sales.NoReceipt
	WrongPayee, AlreadyReceived, PayerBarred                   = sales.WrongPayee, sales.AlreadyReceived, sales.PayerBarred
	ReceiptExpired, WrongTill, NewAccount, ConfirmedBeforeLoss = sales.ReceiptExpired, sales.WrongTill, sales.NewAccount, sales.ConfirmedBeforeLoss
	PayerLost, NeedsPayer, MuchUnconfirmed                     = sales.PayerLost, sales.NeedsPayer, sales.MuchUnconfirmed
	TooLong, NeedsRest, Bounced, Forged                        = sales.TooLong, sales.NeedsRest, sales.Bounced, sales.Forged

	ShowWithin = sales.ShowWithin
)

// Stop says why the device has stopped, and what to do. It is nil for one that is in use.
func (s Status) Stop() error {
	if s.Dropped {
		return ErrDropped
	}
	return Stop(s.Stopped)
}

// Stop explains a Status.Stopped alone, which does not tell a dropped device from a stranded one.
func Stop(why protocol.Code) error {
	for _, err := range stoppedBy {
		if protocol.CodeOf(err) == why {
			return err
		}
	}
	return why.Err()
}

// ErrCorrupt is what a Storage wraps when it has lost or mangled a record.
var ErrCorrupt = protocol.Errorf(CorruptLog,
	"the device's log is damaged, so its unsynced payments, unsettled receipts, bills and standing orders cannot be used; confirmed payments are not affected; "+
		"keep it, do not restore a backup, report the device lost and add a new one")

// ErrDropped is the refusal of a device that was added in blocks which the committee has lost.
var ErrDropped = protocol.Errorf(Stranded,
	"the committee has lost the records in which this device was added, so it cannot pay or take payments; it has done nothing wrong: "+
		"add it again with the account's recovery key, by `tallyline device add --charter FILE --recovery FILE --device DIR` on this folder; if the account was lost too, the stewards must first reopen it")

var (
	errRestoredCopy = protocol.Errorf(RestoredCopy,
		"this device was copied or restored from a backup, so it has stopped paying; retire it, and add a new device")
	errStranded = protocol.Errorf(Stranded,
		"the committee has lost payments that it had confirmed to this device, which therefore cannot go on; it has done nothing wrong: keep it for the stewards, retire it and add a new device")
	errNotItsRefund = protocol.Errorf(NotItsRefund,
		"only one device may refund a payment, and it is not this one as far as it knows: use the one that asked for it, or else the account's oldest that can pay; if that device is gone, look in the statement for an earlier refund, and make a plain payment")
	errHistoryLacks   = protocol.Errorf(HistoryLacks, "nothing was paid: this device may have paid this already, and its history is not whole; sync first, and if that does not help, look in the statement and make a plain payment")
	errNotEnrolled    = protocol.Errorf(NotEnrolled, "this device is not on an account yet; add it with the account's recovery key")
	errExpired        = protocol.Errorf(GrantExpired, "this device's grant has expired; sync to renew it, or put the device's clock right if it is ahead")
	errNewerReceipt   = protocol.Errorf(protocol.NewerVersion, "only a newer Tallyline can read this receipt; update this one, and have the receipt shown again, but not paid again")
	errLongReceipt    = protocol.Errorf(protocol.TooLarge, "this is too long to be a receipt")
	errGarbledReceipt = protocol.Errorf(Unreadable, "the receipt is cut short or garbled; have it shown or sent again, but not paid again")
	errWant           = protocol.Errorf(protocol.BadAmount, "a device can ask for at most %s", protocol.MaxAmount)
	errNoGrant        = protocol.Errorf(protocol.OverGrant, "this device has no grant; sync to get one")
)
