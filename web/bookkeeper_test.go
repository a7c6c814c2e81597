package web_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLong_AWalletMakesAKeyWithWhichABookkeeperSavesStatements(t *testing.T) {
	c := up(t)
	shop := readyMember(t, c, "Harbour Bakery", 500_00)
	shop.pay(c.OpenAccount("The Mill", 0).Account, "12.50", "flour")
	shop.Press("Done")
	shop.See("Confirmed")
	shop.Press("Settings", "Bookkeeper's key")
	shop.See("It cannot pay")
	shop.Inspect("bookkeeper-offer")
	shop.Press("Make a key")
	shop.paste(shop.key.Text())
	shop.See("The key is ready")
	shop.Inspect("bookkeeper-made")
	file := filepath.Join(t.TempDir(), "books.key")
	require.NoError(t, os.WriteFile(file, []byte(shop.phone.Download(func() { shop.Press("Save the key file") })), 0o600))

	desk := c.NewBrowser(t)
	books := desk.Open(c.Origin + "/console/")
	books.See("Choose your key file")
	books.Choose(file)
	books.See("Harbour Bakery", "The Mill", "flour")
	books.Inspect("bookkeeper-console")
	save := func() string { return desk.Download(func() { books.Press("Save the statement") }) }
	require.Contains(t, save(), "-12.50,flour")
	books.Eval(`() => document.querySelector("[name=to]").value = "2001-01-31"`)
	require.Equal(t, 1, strings.Count(save(), "\n"))
	books.Tick("OFX")
	require.Contains(t, save(), "<BALAMT>0.00<")

	shop.Press("Done")
	shop.See("One is in use")
	shop.Press("Bookkeeper's key")
	shop.See("can read your account now")
	shop.Inspect("bookkeeper-in-use")
	shop.Press("Withdraw the key")
	shop.See("is withdrawn")
	books.Reload()
	books.See("Choose your key file")
	books.Choose(file)
	books.See("has been withdrawn")
}
