package device

import "ferrowmere.coop/tallyline/protocol"

// Refusals that a device makes by itself. It also uses protocol.OverGrant for
// a payment that its grant does not cover.
const (
	GrantExpired    protocol.Code = "grant_expired"
	RestoredCopy    protocol.Code = "restored_copy"
	Stranded        protocol.Code = "stranded"
	NotEnrolled     protocol.Code = "not_enrolled"
	NoDevice        protocol.Code = "no_device"
	DeviceExists    protocol.Code = "device_exists"
	CorruptLog      protocol.Code = "corrupt_log"
	NoReceipt       protocol.Code = "no_receipt"
	BadInvoice      protocol.Code = "bad_invoice"
	WrongPayee      protocol.Code = "wrong_payee"
	AlreadyReceived protocol.Code = "already_received"
	AlreadyPaid     protocol.Code = "already_paid"
	OverRefund      protocol.Code = "over_refund"
	NotItsRefund    protocol.Code = "not_its_refund"
	HistoryLacks    protocol.Code = "history_lacks"
	Unreadable      protocol.Code = "unreadable_receipt"
	PayerBarred     protocol.Code = "payer_barred"
	OutsideTerms    protocol.Code = "outside_terms" // the payer's refusal, and the payee's reason for Pending
	NotAddedUp      protocol.Code = "not_added_up"  // only in an answer: the receipt is kept, but its bill could not be added up
)

// Why a receipt is Pending. RestoredCopy, Stranded and protocol's UnknownCommittee, RolledBackGrant and NewerVersion are reasons too.
const (
	ReceiptExpired protocol.Code = "receipt_expired"
	WrongTill      protocol.Code = "wrong_till"
	NewAccount     protocol.Code = "new_account"
	// ConfirmedBeforeLoss is for a receipt that was paid, until the committee says whether it still is.
	ConfirmedBeforeLoss protocol.Code = "confirmed_before_loss"
	PayerLost           protocol.Code = "payer_lost"
	NeedsPayer          protocol.Code = "needs_payer"
	MuchUnconfirmed     protocol.Code = "much_unconfirmed"
)

// Why a receipt Waits, if the device has no room for all its stretches at once.
const (
	TooLong   protocol.Code = "too_long"   // it has yet to hand in those that it keeps
	NeedsRest protocol.Code = "needs_rest" // those are confirmed, and it needs the text again
)

// Why a payment is Refused, besides the ledger's verdicts.
const (
	Bounced protocol.Code = "bounced" // its payee's account was not open
	Forged  protocol.Code = "forged"  // no committee signed its grant
)

// Stop explains a Status.Stopped. It is nil for a device that is in use.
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
	"the device's log is damaged; keep it, do not restore a backup, report the device lost and add a new one")

// ErrDropped is the refusal of a device that was added in blocks which the committee has lost.
var ErrDropped = protocol.Errorf(Stranded,
	"the committee has lost the records in which this device was added, so it cannot pay or take payments; it has done nothing wrong: keep it for the stewards, retire it and add a new device")

var (
	errRestoredCopy = protocol.Errorf(RestoredCopy,
		"this device was copied or restored from a backup, so it has stopped paying; retire it, and add a new device")
	errStranded = protocol.Errorf(Stranded,
		"the committee has lost payments that it had confirmed to this device, or the device itself, which therefore cannot go on; it has done nothing wrong: keep it for the stewards, retire it and add a new device")
	errNotItsRefund = protocol.Errorf(NotItsRefund,
		"only one device may refund a payment, and it is not this one as far as it knows: use the one that asked for it, or else the account's oldest that can pay; if that device is gone, look in the statement for an earlier refund, and make a plain payment")
	errHistoryLacks   = protocol.Errorf(HistoryLacks, "nothing was paid: this device may have paid this already, and its history is not whole; sync first")
	errNotEnrolled    = protocol.Errorf(NotEnrolled, "this device is not on an account yet; add it with the account's recovery key")
	errExpired        = protocol.Errorf(GrantExpired, "this device's grant has expired; sync to renew it, or put the device's clock right if it is ahead")
	errOldNumber      = protocol.Errorf(AlreadyReceived, "this is not a new payment, so do not accept it: its number was used long ago, and only the statement shows whether it was paid")
	errNewerReceipt   = protocol.Errorf(protocol.NewerVersion, "only a newer Tallyline can read this receipt; update this one, and have the receipt shown again, but not paid again")
	errLongReceipt    = protocol.Errorf(protocol.TooLarge, "this is too long to be a receipt")
	errGarbledReceipt = protocol.Errorf(Unreadable, "the receipt is cut short or garbled; have it shown or sent again, but not paid again")
	errWant           = protocol.Errorf(protocol.BadAmount, "a device can ask for at most %s", protocol.MaxAmount)
	errNoGrant        = protocol.Errorf(protocol.OverGrant, "this device has no grant; sync to get one")
)
