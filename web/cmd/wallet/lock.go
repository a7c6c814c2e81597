//go:build js

package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/web/internal/bridge"
	"ferrowmere.coop/tallyline/web/internal/vault"
	"ferrowmere.coop/tallyline/web/internal/wallet"
)

const vaultList = "vault"

// A program is a wallet behind its vault. While that is locked there is no wallet, since its records cannot be read.
type program struct {
	config   wallet.Config
	database bridge.Database
	vault    *vault.Vault
	wallet   *wallet.Wallet
}

// start serves the wallet, or the lock's few calls.
func start(name, near string) (err error) {
	began := time.Now()
	awake := func() time.Duration { return time.Since(began) } // by performance.now, and not by the date
	transport := bridge.NewTransport(near)
	p := &program{config: wallet.Config{Handovers: bridge.Handovers(), Transport: transport, Cold: transport.Cold, Near: near, Now: time.Now, Awake: awake}}
	if p.config.Roster, err = bridge.Roster(); err != nil {
		return err
	}
	name = fmt.Sprintf("tallyline/%s/%s", p.config.Roster.Ledger, name)
	if p.database, err = bridge.OpenWithRows(name); err != nil {
		return err
	}
	keyring := func(version int) (vault.Database, error) {
		return bridge.OpenDatabase(fmt.Sprintf("%s#key%d", name, version))
	}
	if p.vault, err = vault.Open(vault.Config{Index: p.database.List(vaultList), Database: keyring, Stretch: bridge.Stretch, Now: time.Now}); err != nil {
		return err
	}
	if p.vault.Key() != nil {
		return p.open()
	}
	bridge.Serve(map[string]bridge.Method{"view": bridge.Func(p.view), "unlock": bridge.Func(p.unlock), "startOver": bridge.Func(p.abandon)})
	return nil
}

func (p *program) open() (err error) {
	p.config.Storage = func(name string) device.Storage {
		if name == wallet.RecoveryList {
			return p.vault.Purged()
		}
		return p.database.Encrypted(name, p.vault.Key())
	}
	p.config.Rows, p.config.Upgrading = p.database.Rows(p.vault.Key()), bridge.TellUpgrading
	p.config.KeepOnly = func(lists ...string) error { return p.database.KeepOnly(append(lists, vaultList)...) }
	p.config.Drop = p.database.Drop
	p.config.Erase = func() error { return p.vault.Erase(p.database.Erase) }
	if p.wallet, err = wallet.Open(p.config); err == nil {
		_ = p.followSheet() // for a sync that was cut off before it could. A full disk must not keep the wallet shut.
		bridge.Serve(p.methods())
	}
	return err
}

// followSheet keeps the vault in step with the account's recovery key, once the wallet knows that.
func (p *program) followSheet() error {
	recovery, unknown := p.wallet.RecoveryPublicKey()
	if unknown != nil {
		return nil
	}
	return p.vault.Follow(recovery)
}

func (p *program) unlock(_ context.Context, s vault.Secret) (wallet.None, error) {
	if err := p.vault.Unlock(s); err != nil {
		return wallet.None{}, err
	}
	return wallet.None{}, p.open()
}

// abandon erases a wallet that its member cannot unlock.
func (p *program) abandon(context.Context, wallet.None) (wallet.None, error) {
	return wallet.None{}, p.vault.Erase(p.database.Erase)
}

type view struct {
	wallet.View
	Lock vault.Lock `json:"lock"`
}

func (p *program) view(ctx context.Context, _ wallet.None) (v view, err error) {
	_ = p.vault.Refresh() // the lock as last seen will do
	v.Lock, v.Phase, v.Cooperative = p.vault.Lock(), wallet.PhaseLocked, p.config.Roster.Charter.Name
	if p.wallet != nil {
		v.View, err = p.wallet.View(ctx, wallet.None{})
	}
	return v, err
}

func (p *program) sync(ctx context.Context, wish wallet.SyncWish) (wallet.Synced, error) {
	synced, err := p.wallet.Sync(ctx, wish)
	return synced, cmp.Or(err, p.followSheet())
}

func (p *program) openReply(ctx context.Context, reply wallet.Handed) (wallet.Opened, error) {
	opened, err := p.wallet.OpenReply(ctx, reply)
	return opened, cmp.Or(err, p.followSheet())
}

func (p *program) setLock(_ context.Context, s vault.Secret) (wallet.None, error) {
	recovery, err := p.wallet.RecoveryPublicKey()
	if err != nil {
		return wallet.None{}, err
	}
	return wallet.None{}, p.vault.SetLock(s, recovery)
}
