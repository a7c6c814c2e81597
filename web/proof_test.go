package web_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
	stranger.inspectInBothLanguages("proof-check", "Point the camera at the proof", "Apunta la cámara al justificante")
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

	desk := c.NewBrowser(t).Open(c.Origin + "/console/")
	desk.Press("Check a proof of payment")
	desk.Type("Or paste its text", "tally1:AAAA")
	desk.Press("Check the text")
	desk.See("That is not a proof of payment")
	desk.Eval(`() => document.querySelector("input[type=file]").remove()`) // the one for a key
	desk.Choose(file)
	desk.See(append(facts, "has signed that this payment is confirmed")...)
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
