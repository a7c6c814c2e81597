package sales

import "ferrowmere.coop/tallyline/protocol"

// Why a receipt is turned away, or a refund refused.
const (
	WrongPayee      protocol.Code = "wrong_payee"
	AlreadyReceived protocol.Code = "already_received"
	PayerBarred     protocol.Code = "payer_barred"
	NoReceipt       protocol.Code = "no_receipt"
)

// BadCursor is the refusal of a place in a list that the device did not give, or no longer has.
const BadCursor protocol.Code = "bad_cursor"

// Why a receipt is Pending. Protocol's UnknownCommittee, RolledBackGrant and NewerVersion are reasons too.
const (
	ReceiptExpired  protocol.Code = "receipt_expired"
	RestoredCopy    protocol.Code = "restored_copy"
	Stranded        protocol.Code = "stranded"
	WrongTill       protocol.Code = "wrong_till"
	NewAccount      protocol.Code = "new_account"
	PayerLost       protocol.Code = "payer_lost"
	OutsideTerms    protocol.Code = "outside_terms"
	NeedsPayer      protocol.Code = "needs_payer"
	MuchUnconfirmed protocol.Code = "much_unconfirmed"
	// ConfirmedBeforeLoss is for a receipt that was paid, until the committee says whether it still is.
	ConfirmedBeforeLoss protocol.Code = "confirmed_before_loss"
)

// Why a receipt Waits, if the device has no room for all its stretches at once.
const (
	TooLong   protocol.Code = "too_long"   // it has yet to hand in those that it keeps
	NeedsRest protocol.Code = "needs_rest" // those are confirmed, and it needs the text again
)

// NeedsCloserLook is why a receipt Waits if the reply to a parcel has left it open. The next parcel or sync asks about it in detail.
const NeedsCloserLook protocol.Code = "needs_closer_look"

// Why a payment is Refused, besides the ledger's verdicts.
const (
	Bounced protocol.Code = "bounced" // its payee's account was not open
	Forged  protocol.Code = "forged"  // no committee signed its grant
)

// Reasons that only a Payment gives.
const (
	ReceiptOverGrant protocol.Code = "receipt_over_grant" // protocol.OverGrant, but of the payer's device
	PayerMustSync    protocol.Code = "payer_must_sync"    // ConfirmedBeforeLoss, with nothing left to hand in
)

// OfPayer rewords a refusal that would otherwise seem to be about this device.
func OfPayer(code protocol.Code) protocol.Code {
	if code == protocol.OverGrant {
		return ReceiptOverGrant
	}
	return code
}
