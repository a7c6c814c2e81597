//go:build js

// Command wallet is the wallet's WebAssembly program. Its arguments are the name of the wallet,
// of which a browser may hold several, and the node to ask first.
package main

import (
	"context"
	"io"
	"os"

	"ferrowmere.coop/tallyline/web/internal/bridge"
	"ferrowmere.coop/tallyline/web/internal/wallet"
)

func main() {
	if err := start(os.Args[1], os.Args[2]); err != nil {
		bridge.Fail(err)
		return
	}
	select {}
}

func (p *program) receive(ctx context.Context, in wallet.Receiving, rest io.Reader) (wallet.Received, error) {
	in.Rest = rest
	return p.wallet.Receive(ctx, in)
}

func (p *program) methods() map[string]bridge.Method {
	w := p.wallet
	return map[string]bridge.Method{
		"view":    bridge.Func(p.view),
		"sync":    bridge.Func(p.sync),
		"setLock": bridge.Func(p.setLock),
		"hurry":   bridge.Func(w.Hurry),
		"trouble": bridge.Func(w.Trouble),
		"learn":   bridge.Func(w.Learn),

		"readKey":           bridge.Func(w.ReadKey),
		"devicesOf":         bridge.Func(w.DevicesOf),
		"join":              bridge.Func(w.Join),
		"checkInvitation":   bridge.Func(w.CheckInvitation),
		"newSheet":          bridge.Func(w.NewSheet),
		"rejoin":            bridge.Func(w.Rejoin),
		"recoveryKey":       bridge.Func(w.RecoveryKey),
		"forgetRecoveryKey": bridge.Func(w.ForgetRecoveryKey),
		"readRequest":       bridge.Func(w.ReadRequest),
		"draft":             bridge.Func(w.Draft),
		"noteRoom":          bridge.Func(w.NoteRoom),
		"checkPayee":        bridge.Func(w.CheckPayee),
		"draftRefund":       bridge.Func(w.DraftRefund),
		"repeats":           bridge.Func(w.Repeats),
		"prepare":           bridge.Func(w.Prepare),
		"pay":               bridge.Func(w.Pay),
		"callOff":           bridge.Func(w.CallOff),
		"receipt":           bridge.Func(w.Receipt),
		"request":           bridge.Func(w.Request),
		"sendRequest":       bridge.Func(w.SendRequest),
		"bill":              bridge.Func(w.Bill),
		"cancelBill":        bridge.Func(w.CancelBill),
		"unpaidBills":       bridge.Func(w.UnpaidBills),
		"today":             bridge.Func(w.Today),
		"checkStanding":     bridge.Func(w.CheckStanding),
		"addStanding":       bridge.Func(w.AddStanding),
		"cancelStanding":    bridge.Func(w.CancelStanding),
		"resumeStanding":    bridge.Func(w.ResumeStanding),
		"receive":           bridge.WithText(p.receive),
		"told":              bridge.Func(w.Told),
		"toldCounted":       bridge.Func(w.ToldCounted),
		"counted":           bridge.Func(w.Counted),
		"arrived":           bridge.Func(w.Arrived),
		"review":            bridge.Func(w.Review),
		"excess":            bridge.Func(w.Excess),
		"rename":            bridge.Func(w.Rename),
		"payment":           bridge.Func(w.Payment),
		"paymentOf":         bridge.Func(w.PaymentOf),
		"search":            bridge.Func(w.Search),
		"takings":           bridge.Func(w.Takings),
		"export":            bridge.Func(w.Export),
		"statement":         bridge.Func(w.Statement),
		"prove":             bridge.Func(w.Prove),
		"checkProof":        bridge.Func(w.CheckProof),
		"packParcel":        bridge.Func(w.PackParcel),
		"openReply":         bridge.Func(p.openReply),
		"takeParcel":        bridge.Func(w.TakeParcel),
		"parcels":           bridge.Func(w.Parcels),
		"reply":             bridge.Func(w.Reply),
		"removeParcel":      bridge.Func(w.RemoveParcel),
		"deliverParcels":    bridge.Func(w.DeliverParcels),
		"awaitReturn":       bridge.Func(w.AwaitReturn),
		"fetchNames":        bridge.Func(w.FetchNames),
		"fillHistory":       bridge.Func(w.FillHistory),
		"hasNews":           bridge.Func(w.HasNews),
		"setWant":           bridge.Func(w.SetWant),
		"terms":             bridge.Func(w.Terms),
		"setTerms":          bridge.Func(w.SetTerms),
		"setOnline":         bridge.Func(w.SetOnline),
		"setMain":           bridge.Func(w.SetMain),
		"pause":             bridge.Func(w.Pause),
		"resume":            bridge.Func(w.Resume),
		"appointBookkeeper": bridge.Func(w.AppointBookkeeper),
		"dismissBookkeeper": bridge.Func(w.DismissBookkeeper),
		"reportLost":        bridge.Func(w.ReportLost),
		"seen":              bridge.Func(w.Seen),
		"retire":            bridge.Func(w.Retire),
		"retireAnyway":      bridge.Func(w.RetireAnyway),
		"startOver":         bridge.Func(w.StartOver),
	}
}
