package protocol

import (
	"fmt"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// This file has the two orders that give a number back after an accepted loss has left it vacant.

// maxStandingBytes is room for a confirmation by the largest committee.
const maxStandingBytes = 12 << 10

func standingField(a *Action, c *codec.Codec) { c.Bytes(&a.Standing, maxStandingBytes) }

// verifyStanding checks that the committee once told a device that it had the number, key and account that an action names.
func (r *Roster) verifyStanding(a *Action) error {
	f, err := DecodeConfirmation(a.Standing)
	if err != nil {
		return err
	}
	if s := f.Result.Standing; r == nil || s == nil || s.Device != a.Device || s.Key != a.Key || s.Account != a.Account || s.Lost {
		return Errorf(BadProof, "the confirmation does not show this device in use, with that number and account")
	}
	if f.Path.Root(f.Result.Leaf()) != f.Outcome.Results {
		return Errorf(BadProof, "the result is not one that the committee signed")
	}
	return r.VerifyVotes(&f.Certificate) // Its height is past the end of its epoch, if it was lost.
}

func sayReopening(a *Action) Sentence {
	return Sentence{"open the lost ", a.Account, fmt.Sprintf(" again for %q, with a credit limit of ", a.Name), a.Amount, " and the recovery key ", a.Key,
		". It gets every payment to that number, so check that the number was this member's"}
}

func sayRegaining(a *Action) Sentence {
	added := sayNewDevice(&Action{Account: a.Account, Key: a.Key, Name: a.Name, ReceiveOnly: a.ReceiveOnly})
	return append(added, ", under its lost number ", a.Device, ", on the proof whose bytes hash to ", digest(a.Standing))
}
