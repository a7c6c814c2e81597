//go:build js

// Command wallet is the wallet's WebAssembly program. Its arguments are the name of the wallet,
// of which a browser may hold several, and the node to ask first.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"ferrowmere.coop/tallyline/web/internal/bridge"
	"ferrowmere.coop/tallyline/web/internal/wallet"
)

func main() {
	w, err := open(os.Args[1], os.Args[2])
	if err != nil {
		bridge.Fail(err)
		return
	}
	bridge.Serve(map[string]bridge.Method{
		"view":     bridge.Func(w.View),
		"sync":     bridge.Func(w.Sync),
		"trouble":  bridge.Func(w.Trouble),
		"lock":     bridge.Func(w.Lock),
		"unlock":   bridge.Func(w.Unlock),
		"resetPin": bridge.Func(w.ResetPin),

		"readKey":           guarded(w, w.ReadKey),
		"devicesOf":         guarded(w, w.DevicesOf),
		"join":              guarded(w, w.Join),
		"recoveryKey":       guarded(w, w.RecoveryKey),
		"forgetRecoveryKey": guarded(w, w.ForgetRecoveryKey),
		"readRequest":       guarded(w, w.ReadRequest),
		"draft":             guarded(w, w.Draft),
		"draftRefund":       guarded(w, w.DraftRefund),
		"prepare":           guarded(w, w.Prepare),
		"pay":               guarded(w, w.Pay),
		"receipt":           guarded(w, w.Receipt),
		"request":           guarded(w, w.Request),
		"receive":           guarded(w, w.Receive),
		"rename":            guarded(w, w.Rename),
		"payment":           guarded(w, w.Payment),
		"search":            guarded(w, w.Search),
		"takings":           guarded(w, w.Takings),
		"export":            guarded(w, w.Export),
		"fillHistory":       guarded(w, w.FillHistory),
		"hasNews":           guarded(w, w.HasNews),
		"setPin":            guarded(w, w.SetPin),
		"setWant":           guarded(w, w.SetWant),
		"setOnline":         guarded(w, w.SetOnline),
		"setMain":           guarded(w, w.SetMain),
		"declineMain":       guarded(w, w.DeclineMain),
		"pause":             guarded(w, w.Pause),
		"resume":            guarded(w, w.Resume),
		"reportLost":        guarded(w, w.ReportLost),
		"retire":            guarded(w, w.Retire),
		"startOver":         guarded(w, w.StartOver),
	})
}

func guarded[A, R any](w *wallet.Wallet, method func(context.Context, A) (R, error)) bridge.Method {
	return bridge.Func(wallet.Guard(w, method))
}

func open(name, near string) (*wallet.Wallet, error) {
	roster, err := bridge.Roster()
	if err != nil {
		return nil, err
	}
	database, err := bridge.OpenDatabase(fmt.Sprintf("tallyline/%s/%s", roster.Ledger, name))
	if err != nil {
		return nil, err
	}
	return wallet.Open(wallet.Config{Roster: roster, Transport: bridge.NewTransport(near), Near: near, Storage: database.List, Erase: database.Erase, Now: time.Now})
}
