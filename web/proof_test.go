package web_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestLong_AWalletSharesAProofThatAStrangerAndTheConsoleCheck(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("The Mill", 0).Account
	ada.pay(mill, "12.50", "<b>flour</b>")
	ada.See("It is final")
	ada.Press("Prove this payment")
	ada.See("Save it as a file")
	ada.inspectInBothLanguages("proof", "Save it as a file", "Guardarlo como archivo")
	proof := ada.phone.Download(func() { ada.Press("Save it as a file") })
	photographs := ada.Photograph()
	file := filepath.Join(t.TempDir(), "payment.proof")
	require.NoError(t, os.WriteFile(file, []byte(proof), 0o600))
	facts := []string{"12.50", ada.key.Account.String(), mill.String(), "<b>flour</b>", "Proof made"}

	stranger := &member{t: t, committee: c, phone: c.NewBrowser(t)}
	stranger.Page = stranger.phone.Open(c.Origin)
	stranger.Press("Check a proof")
	stranger.inspectInBothLanguages("proof-check", "The camera is not available", "La cámara no está disponible") // This phone has none yet.
	stranger.phone.SetOnline(false)
	stranger.paste(proof[:300] + strings.ToUpper(proof[300:]))
	stranger.See("Do not rely on it")
	stranger.Choose(file)
	stranger.See(append(facts, "The cooperative confirmed this payment")...)
	stranger.Inspect("proof-good")
	stranger.Press("Done")
	stranger.phone.PointCameraAt(photographs...)
	stranger.Press("Check a proof")
	stranger.See(facts...)
	stranger.Press("Done")
	stranger.phone.SetOnline(true)
	stranger.phone.PointCameraAt() // at a blank wall, so that the hint stays
	stranger.Press("Check a proof")
	stranger.Until("the camera", `() => document.querySelector("video")?.videoWidth > 0`)
	stranger.See("Point the camera at the proof")
	stranger.inspectInBothLanguages("proof-camera", "Point the camera at the proof", "Apunta la cámara al justificante")

	desk := c.NewBrowser(t).Open(c.Origin + "/console/")
	desk.Press("Check a proof of payment")
	desk.Type("Or paste its text", "tally1:AAAA")
	desk.Press("Check the text")
	desk.See("That is not a proof of payment")
	desk.Eval(`() => document.querySelector("input[type=file]").remove()`) // the one for a key
	desk.Choose(file)
	desk.See(append(facts, "has signed that this payment is confirmed")...)
	require.NotContains(t, desk.Text(), "That is not a proof")
	desk.Inspect("proof-console")
}

func TestLong_AWalletSavesItsStatementAsCSVAndAsOFX(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.pay(c.OpenAccount("Mill & Sons", 0).Account, "12.50", "=flour")
	ada.See("It is final")
	ada.Press("Done", "History", "Statement")
	ada.inspectInBothLanguages("statement", "Save the statement", "Guardar el extracto")
	save := func() string { return ada.phone.Download(func() { ada.Press("Save the statement") }) }
	csv := save()
	require.True(t, strings.HasPrefix(csv, "\ufefftime,kind,") && strings.HasSuffix(csv, ",Mill & Sons,-12.50,,'=flour\n"), csv)
	ada.See("is with your downloads")
	ada.Tick("An accounting program")
	require.Regexp(t, `(?s)<TRNAMT>-12.50<.*<NAME>Mill &amp; Sons<.*<BALAMT>-12.50<`, save())

	ada.Eval(`() => { document.querySelector("[name=from]").value = "2001-02-01"; document.querySelector("[name=to]").value = "2001-01-31"; }`)
	ada.Press("Save the statement")
	ada.See("The last day cannot be before the first")
}

func TestLong_TheWalletAndTheConsoleSayThatAProofIsFromBeforeALoss(t *testing.T) {
	t.Parallel()
	n, key := ledgertest.New(t), ledgertest.NewKey()
	nodes := clienttest.Nodes{Committee: n}
	id, c := device.Identity{Key: key}, client.New(n.Founding, nodes, client.Options{})
	id.Account, id.Device = n.Open(100_00, key)
	mill, _ := n.Open(0)
	d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: n.Founding, Now: n.Now, Light: true}, id))
	fixture.Must(c.Sync(t.Context(), d, 0))
	fixture.Must(d.Spend(device.Bill{To: mill, Amount: 12_50}))
	fixture.Must(c.Sync(t.Context(), d, 0))
	proof := fixture.Must(c.ReaderOf(d).Prove(t.Context(), id.Account, protocol.SpendID{Device: id.Device, Seq: 1}))
	n.Order(protocol.Action{Kind: protocol.Recover, Committee: n.Roster().Committee().Next(), Archives: []int{0, 1, 2, 3, 4}})
	site := browsertest.NewStandIn(t, n.Roster(), nodes, nil)

	stranger := &member{t: t, phone: browsertest.NewBrowser(t)}
	stranger.Page = stranger.phone.Open(site.Origin)
	stranger.Press("Check a proof")
	stranger.paste(proof)
	stranger.See("This proof is out of date", "has lost some of its records since", "12.50")
	stranger.Inspect("proof-before-loss")

	desk := stranger.phone.Open(site.Origin + "/console/")
	desk.Press("Check a proof of payment")
	desk.Type("Or paste its text", proof)
	desk.Press("Check the text")
	desk.See("have since accepted a loss", "12.50")
	require.NotContains(t, desk.Text(), "has signed that this payment is confirmed")
}
