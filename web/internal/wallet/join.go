package wallet

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// invitationPrefix comes before the key in an invitation, which is a link to the wallet.
const invitationPrefix = "#invited/"

const wordsAskedBack = 3

// IsSheet refuses a recovery sheet that was given as an invitation.
const IsSheet protocol.Code = "is_sheet"

// RecoveryList names the storage of the account's recovery key, which the wallet has only until it has joined and the
// key is on paper. That storage should leave no old copy behind, or a thief or the staff at a till could take the account.
const RecoveryList = "recovery"

// A Key is a recovery key as it was scanned: by itself, or in a link.
type Key struct {
	Key string `json:"key"`
	// Invited says that the key is only an invitation, which the wallet swaps for a recovery key.
	Invited bool `json:"invited"`
}

func (k Key) parse() (protocol.RecoveryKey, error) {
	key, err := protocol.ParseRecoveryKey(k.Key[strings.LastIndex(k.Key, "/")+1:])
	if err == nil && key.Account == protocol.Reserve {
		err = protocol.Errorf(protocol.BadRecoveryKey, "this is not an account's recovery key")
	}
	return key, err
}

// A CheckedKey is a key, with what the committee says of it.
type CheckedKey struct {
	Key
	// Devices are DevicesOf a recovery key, or nil if there was no answer.
	Devices []protocol.DeviceView `json:"devices"`
}

// ReadKey checks what was scanned, before the member is asked anything more. An invitation's words look
// like a sheet's, so it asks the committee which this is: a recovery key can read its account, an open invitation
// is refused as no recovery key, and any other is not allowed.
func (w *Wallet) ReadKey(ctx context.Context, k Key) (CheckedKey, error) {
	key, err := k.parse()
	if err != nil || strings.Contains(k.Key, invitationPrefix) {
		return CheckedKey{Key: Key{Key: key.Text(), Invited: true}}, err
	}
	ctx, cancel := context.WithTimeout(ctx, client.FetchTimeout)
	defer cancel()
	devices, err := w.DevicesOf(ctx, k)
	switch protocol.CodeOf(err) {
	case protocol.NotAllowed:
		return CheckedKey{}, err
	case protocol.BadRecoveryKey:
		k.Invited = true
	case protocol.OK:
		if k.Invited {
			return CheckedKey{}, errIsSheet
		}
	}
	return CheckedKey{Key{Key: key.Text(), Invited: k.Invited}, devices}, nil // with no answer, the member's choice stands
}

// errIsSheet is a refusal because the member must say where the words came from. Somebody who accepted an invitation
// first may have made that the recovery key.
var errIsSheet = protocol.Errorf(IsSheet, "%v", client.ErrRecoveryKey)

// accept is Client.Accept, with a code of its own for a recovery sheet.
func (w *Wallet) accept(ctx context.Context, c *client.Client, as client.NewDevice, invitation, key protocol.RecoveryKey) error {
	err := c.Accept(ctx, w.device, as, invitation, key)
	if err == client.ErrRecoveryKey {
		return errIsSheet
	}
	return err
}

// joining is saved before any of it is sent, so that a crash at any step loses no key.
type joining struct {
	Invitation Key              `json:"invitation,omitzero"`
	Device     client.NewDevice `json:"device"`
	// Refused says that the committee refused the last try. Only then is it safe to start over.
	Refused bool `json:"refused,omitzero"`
}

// DevicesOf lists the devices that a new one might replace: those in use on a key's account, and lost ones that still carry credit.
func (w *Wallet) DevicesOf(ctx context.Context, k Key) (devices []protocol.DeviceView, err error) {
	key, err := k.parse()
	if err != nil {
		return nil, err
	}
	err = w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		account, err := c.Reader(key.Private()).Account(ctx, key.Account)
		if err == nil {
			devices = slices.DeleteFunc(account.Devices, func(d protocol.DeviceView) bool { return d.Lost && d.Escrow == 0 })
		}
		return err
	})
	return devices, err
}

// Joining is a key, and what the member says of the new device.
type Joining struct {
	Key
	client.NewDevice
}

// Join sets out to make this device one of an account's. Sync does the rest.
func (w *Wallet) Join(_ context.Context, j Joining) (None, error) {
	key, err := j.parse()
	if err != nil {
		return None{}, err
	}
	j.Name = client.Tidy(j.Name)
	if err := protocol.CheckName(j.Name, w.device.Roster().Committee().Rules); err != nil {
		return None{}, err
	}
	plan := &joining{Device: j.NewDevice}
	if j.Invited {
		plan.Invitation, key = j.Key, protocol.NewRecoveryKey(key.Account)
	}
	return None{}, w.notebook.Edit(func(b *notebook) error {
		status, err := w.device.Status()
		if b.Joining != nil || status.Device != 0 {
			return protocol.Errorf(device.DeviceExists, "this wallet has already joined an account")
		}
		if b.Joining = plan; err != nil {
			return err
		}
		return w.keepRecoveryKey(key.Text())
	})
}

// finishJoining can be cut off anywhere and run again, in several tabs at once.
func (w *Wallet) finishJoining(ctx context.Context, c *client.Client, plan joining) error {
	err := w.enrol(ctx, c, plan)
	if err == nil && !plan.Invitation.Invited {
		err = w.notebook.Edit(func(b *notebook) error {
			if b.Joining == nil { // another tab has finished, so any key that is kept now is a new sheet's
				return nil
			}
			return w.keepRecoveryKey("")
		})
	}
	code := protocol.CodeOf(err)
	refused := code == protocol.NotAllowed || code == client.InvitationVoid || code == IsSheet || code == protocol.UnknownAccount || code == protocol.TooManyDevices || code == protocol.TooManyEnrolments || code == protocol.UnknownDevice
	if saveErr := w.notebook.Set(func(b *notebook) {
		switch {
		case b.Joining == nil: // another tab has finished
		case err == nil:
			b.Joining, b.Sheet = nil, plan.Invitation.Invited
		default:
			b.Joining.Refused = refused
		}
	}); saveErr != nil {
		return saveErr
	}
	return err
}

func (w *Wallet) enrol(ctx context.Context, c *client.Client, plan joining) error {
	text, keyErr := w.recovery.Read()
	status, err := w.device.Status()
	if err := cmp.Or(keyErr, err); err != nil || status.Device != 0 {
		return err
	}
	key, err := protocol.ParseRecoveryKey(text)
	if err != nil {
		return err
	}
	if !plan.Invitation.Invited {
		return c.Enrol(ctx, w.device, key.Account, plan.Device, key.Private())
	}
	invitation, _ := plan.Invitation.parse() // Join has checked it
	return w.accept(ctx, c, plan.Device, invitation, key)
}

// CheckInvitation asks whether an invitation is open and for this wallet's account, before the member is offered a new sheet.
func (w *Wallet) CheckInvitation(ctx context.Context, k Key) (None, error) {
	invitation, err := k.parse()
	if err != nil {
		return None{}, err
	}
	account, err := w.readAccount(ctx)
	if err == nil && account.Recovery != invitation.Public() {
		err = protocol.Errorf(client.InvitationVoid, "the invitation has been used, or is for another account")
	} else if err == nil && !account.Invited {
		err = errIsSheet
	}
	return None{}, err
}

// NewSheet accepts an invitation on a wallet that has joined already, whose member has lost the recovery sheet. The
// wallet goes on paying meanwhile. It shows the new sheet once a sync finds that the account has its key; see awaitsSheet.
func (w *Wallet) NewSheet(ctx context.Context, k Key) (None, error) {
	invitation, err := k.parse()
	status, statusErr := w.device.Status()
	if err := cmp.Or(err, statusErr, status.Stop()); err != nil {
		return None{}, err
	}
	if invitation.Account != status.Account {
		return None{}, protocol.Errorf(protocol.NotAllowed, "the invitation is for another account")
	}
	var key protocol.RecoveryKey
	if err := w.recovery.Edit(func(kept *string) (err error) { // an earlier try may have worked
		*kept = cmp.Or(*kept, protocol.NewRecoveryKey(status.Account).Text())
		key, err = protocol.ParseRecoveryKey(*kept)
		return err
	}); err != nil {
		return None{}, err
	}
	return None{}, w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		// An accepted loss may have dropped the wallet. It could then still accept, but never read its account, and so never show the sheet.
		if _, err := w.refresh(ctx, c, SyncWish{}); protocol.CodeOf(err) == device.Stranded || protocol.CodeOf(err) == protocol.Unavailable {
			return err
		}
		return w.accept(ctx, c, client.NewDevice{Online: status.Online}, invitation, key)
	})
}

// Rejoin adds a wallet that an accepted loss has dropped to its account again, even if that has been opened anew. Only the recovery
// key shows that the account is its member's. The key is not kept, and an invitation is refused and stays open. It can be repeated.
func (w *Wallet) Rejoin(ctx context.Context, k Key) (None, error) {
	key, err := k.parse()
	status, statusErr := w.device.Status()
	as, asErr := client.AsBefore(w.device)
	book, bookErr := w.notebook.Read()
	if err := cmp.Or(err, statusErr, asErr, bookErr); err != nil {
		return None{}, err
	}
	if !status.Dropped || book.Retired || key.Account != status.Account {
		return None{}, protocol.Errorf(protocol.NotAllowed, "only a dropped wallet is added again, with the sheet of the account that has its number")
	}
	return None{}, w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		return c.Enrol(ctx, w.device, key.Account, as, key.Private())
	})
}

// awaitsSheet reports whether the wallet still holds the account's recovery key, which must then go onto paper.
// Accepting leaves one device in use. If there are more, somebody else accepted first, and put this key in to hide that.
func (w *Wallet) awaitsSheet(account *protocol.AccountView) bool {
	text, _ := w.recovery.Read() // the next sync looks again
	key, err := protocol.ParseRecoveryKey(text)
	another := func(d protocol.DeviceView) bool {
		return !d.Lost && d.Key != protocol.PublicKeyOf(w.device.Identity().Key)
	}
	return err == nil && account != nil && account.Recovery == key.Public() && !slices.ContainsFunc(account.Devices, another)
}

func (w *Wallet) keepRecoveryKey(text string) error {
	return w.recovery.Set(func(kept *string) { *kept = text })
}

func (w *Wallet) hasRecoveryKey() bool {
	text, err := w.recovery.Read()
	return text != "" || err != nil
}

// RecoveryPublicKey returns the account's, as of the last sync. It is zero while the account has only an invitation, which a steward has seen.
func (w *Wallet) RecoveryPublicKey() (protocol.PublicKey, error) {
	heard, err := w.device.LastHeard()
	if err != nil || heard.Account == nil {
		return protocol.PublicKey{}, cmp.Or(err, protocol.Errorf(protocol.Unavailable, "the wallet has not read its account yet"))
	}
	if heard.Account.Invited {
		return protocol.PublicKey{}, nil
	}
	return heard.Account.Recovery, nil
}

// RecoveryKey returns the key for the recovery sheet, while the wallet still has it.
func (w *Wallet) RecoveryKey(context.Context, None) (string, error) {
	return w.recovery.Read()
}

// ForgetRecoveryKey leaves the paper as the only copy, so that a thief with the phone cannot take the account.
// It first checks some words, by their numbers, that the member has read back from the paper.
func (w *Wallet) ForgetRecoveryKey(_ context.Context, readBack map[int]string) (None, error) {
	return None{}, w.notebook.Edit(func(b *notebook) error {
		sheet, err := w.recovery.Read()
		if err != nil || !b.Sheet {
			return err
		}
		right := 0
		for i, word := range strings.Split(sheet, "-") {
			if strings.EqualFold(strings.TrimSpace(readBack[i+1]), word) {
				right++
			}
		}
		if right < wordsAskedBack {
			return protocol.Errorf(protocol.BadRecoveryKey, "those are not the sheet's words")
		}
		b.Sheet = false
		return w.keepRecoveryKey("")
	})
}
