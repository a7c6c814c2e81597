package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

var demoNames = []string{"Alice", "Bob", "Carol"}

const demoLimit protocol.Amount = 500_00

// A demoAccount is open, and has one device with a grant.
type demoAccount struct {
	Name     string             `json:"name"`
	Account  protocol.AccountID `json:"account"`
	Device   string             `json:"device"`
	Recovery string             `json:"recovery"`
}

func demoDir(committee *local.Committee) string { return filepath.Join(committee.Dir, "demo") }

// demo returns the demo accounts, opening them the first time. Their list is
// written last, so a set-up that was cut off is begun again.
func demo(ctx context.Context, committee *local.Committee, c *client.Client) (accounts []demoAccount, err error) {
	dir := demoDir(committee)
	list := filepath.Join(dir, "accounts.json")
	if text, err := os.ReadFile(list); err == nil {
		return accounts, json.Unmarshal(text, &accounts)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	var devices []*device.Device
	for _, name := range demoNames {
		account, d, err := openDemoAccount(ctx, committee, c, dir, name)
		if err != nil {
			return nil, fmt.Errorf("opening %s's demo account: %w", name, err)
		}
		accounts, devices = append(accounts, account), append(devices, d)
	}
	// The grants come last, because a payee doubts a receipt whose grant is older than its own account.
	for _, d := range devices {
		if _, err := c.Exchange(ctx, d, client.PlanSync(d, client.Routine)); err != nil {
			return nil, fmt.Errorf("syncing a demo device: %w", err)
		}
	}
	return accounts, home.WriteJSON(list, accounts)
}

func openDemoAccount(ctx context.Context, committee *local.Committee, c *client.Client, dir, name string) (demoAccount, *device.Device, error) {
	path := filepath.Join(dir, strings.ToLower(name))
	account := demoAccount{Name: name, Device: path, Recovery: path + ".key"}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return account, nil, err
	}
	recovery := protocol.NewRecoveryKey(protocol.Reserve)
	opened, err := c.Order(ctx, protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{
		Name: name, Limit: demoLimit, Recovery: recovery.Public(),
		Devices: []protocol.Enrolment{{Key: protocol.PublicKeyOf(key), Name: "command line"}},
	}}}, committee.Steward)
	if err != nil {
		return account, nil, err
	}
	account.Account, recovery.Account = opened.Account, opened.Account
	if err := keyfile.WriteRecovery(account.Recovery, recovery); err != nil {
		return account, nil, err
	}
	if err := os.Mkdir(account.Device, 0o700); err != nil {
		return account, nil, err
	}
	if err := home.WriteJSON(filepath.Join(account.Device, "charter.json"), committee.Roster.Charter); err != nil {
		return account, nil, err
	}
	config := device.Config{Roster: committee.Roster}
	d, err := device.Create(folder.Open(account.Device), config, device.Identity{Key: key, Account: opened.Account, Device: opened.Device})
	if err != nil {
		return account, nil, err
	}
	// The command line here is always online, so this leaves most of the credit for a wallet.
	return account, d, d.SetOnline(true)
}
