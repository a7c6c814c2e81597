package wallet

import (
	"context"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// A pin guards the screens, not the storage: a few digits could not protect a key from
// whoever can copy it. It is hashed only because people use one PIN for many things.
type pin struct {
	Salt     string        `json:"salt"`
	Hash     []byte        `json:"hash"`
	Failures int           `json:"failures,omitzero"`
	Failed   protocol.Time `json:"failed,omitzero"` // when the last wrong one was tried
}

const (
	minPinDigits = 4
	freeTries    = 5
	firstPinWait = 30 * time.Second // it doubles with each further wrong PIN
	pinRounds    = 20_000
)

func hashPin(digits, salt string) []byte {
	hash, _ := pbkdf2.Key(sha256.New, digits, []byte(salt), pinRounds, sha256.Size) // fails only for absurd lengths
	return hash
}

func (p *pin) try(digits string, now time.Time) error {
	if p.Failures >= freeTries && now.Sub(p.Failed.Std()) < firstPinWait<<min(p.Failures-freeTries, 12) {
		return protocol.Errorf(PinWait, "too many wrong PINs; wait, or use the recovery sheet")
	}
	if subtle.ConstantTimeCompare(hashPin(digits, p.Salt), p.Hash) == 0 {
		p.Failures, p.Failed = p.Failures+1, protocol.TimeOf(now)
		return protocol.Errorf(WrongPin, "that PIN is wrong")
	}
	p.Failures = 0
	return nil
}

func (w *Wallet) isLocked(book notebook) bool { return book.Pin != nil && !w.unlocked.Load() }

// Guard makes a method refuse while the wallet is locked.
func Guard[A, R any](w *Wallet, method func(context.Context, A) (R, error)) func(context.Context, A) (R, error) {
	return func(ctx context.Context, a A) (r R, err error) {
		book, err := w.notebook.Read()
		if err != nil {
			return r, err
		}
		if w.isLocked(book) {
			return r, protocol.Errorf(Locked, "the wallet is locked")
		}
		return method(ctx, a)
	}
}

// Lock locks this tab, if the wallet has a PIN.
func (w *Wallet) Lock(context.Context, None) (None, error) {
	w.unlocked.Store(false)
	return None{}, nil
}

// A Pin is what the member typed to unlock.
type Pin struct{ Pin string }

// Unlock unlocks this tab. A wrong PIN is counted durably before it is reported.
func (w *Wallet) Unlock(_ context.Context, typed Pin) (None, error) {
	var refusal error
	if err := w.notebook.Set(func(b *notebook) {
		if b.Pin != nil {
			refusal = b.Pin.try(typed.Pin, w.config.Now())
		}
	}); err != nil {
		return None{}, err
	}
	if refusal == nil {
		w.unlocked.Store(true)
	}
	return None{}, refusal
}

// A PinChange sets a PIN or, if New is empty, removes it.
type PinChange struct{ Old, New, Again string }

// SetPin needs the old PIN, if there is one.
func (w *Wallet) SetPin(ctx context.Context, c PinChange) (None, error) {
	switch {
	case c.New != "" && (len(c.New) < minPinDigits || strings.Trim(c.New, "0123456789") != ""):
		return None{}, protocol.Errorf(BadPin, "a PIN has %d digits or more", minPinDigits)
	case c.New != c.Again:
		return None{}, protocol.Errorf(PinsDiffer, "the two PINs differ")
	}
	if _, err := w.Unlock(ctx, Pin{c.Old}); err != nil {
		return None{}, err
	}
	return None{}, w.notebook.Set(func(b *notebook) {
		if b.Pin = nil; c.New != "" {
			salt := rand.Text()
			b.Pin = &pin{Salt: salt, Hash: hashPin(c.New, salt)}
		}
	})
}

// ResetPin removes a forgotten PIN, for whoever has the recovery sheet. It needs no network.
func (w *Wallet) ResetPin(_ context.Context, k Key) (None, error) {
	key, err := k.parse()
	if err != nil {
		return None{}, err
	}
	return None{}, w.notebook.Edit(func(b *notebook) error {
		if b.Account == nil || b.Account.Recovery != key.Public() {
			return protocol.NotAllowed.Err()
		}
		b.Pin = nil
		return nil
	})
}
