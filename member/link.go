package member

import (
	"fmt"
	"net/url"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A link has its request in its fragment, which a browser sends to no server.
const linkMark = "#bill/"

// afarOption ends every link. It says that the request is meant to be paid later, and shows that the link is whole.
const afarOption = "&afar=1"

// linkOption comes first in a link that has no wallet's address. Without it, the start of one would pass for a printed code.
const linkOption = "link=1&"

// Link returns the address that opens the wallet at a request. With no wallet's address, it is a text to paste there.
func Link(wallet, request string) string {
	if wallet != "" {
		request = wallet + linkMark + strings.TrimPrefix(request, device.InvoicePrefix)
	} else {
		request = strings.Replace(request, "?", "?"+linkOption, 1)
	}
	return request + afarOption
}

// RequestIn returns the request in a link, and any other text as it is.
func RequestIn(text string) (string, error) {
	_, rest, isLink := strings.Cut(text, linkMark)
	if _, query, _ := strings.Cut(strings.TrimSpace(text), "?"); !isLink && query != "" && strings.HasPrefix(linkOption, query[:min(len(query), len(linkOption))]) {
		_, rest, isLink = strings.Cut(text, device.InvoicePrefix)
	}
	if !isLink {
		return withoutPunctuation(strings.TrimSpace(text)), nil
	}
	rest = strings.Join(strings.Fields(rest), "") // mail breaks long lines
	if rest = withoutPunctuation(rest); !strings.HasSuffix(rest, afarOption) {
		return "", protocol.Errorf(device.BadInvoice, "the link is cut short; have it sent again, and copy all of it")
	}
	return device.InvoicePrefix + rest, nil
}

// withoutPunctuation drops what a sentence has added to the end of a link, such as a full stop or a bracket.
func withoutPunctuation(text string) string {
	if link := strings.TrimRightFunc(text, func(r rune) bool { return unicode.IsPunct(r) || r == '>' }); strings.HasSuffix(link, afarOption) {
		return link
	}
	return text
}

var walletMemo = []byte("wallet")

// SetWallet keeps the address at which the cooperative publishes its wallet, for the links of bills. The charter does not have it.
func (a Account) SetWallet(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || u.User != nil || strings.ContainsAny(address, "?#") {
		return protocol.Errorf(protocol.Malformed, "the wallet's address must look like https://wallet.example.coop/, with no ? or #")
	} else if u.Path == "" {
		u.Path = "/"
	}
	return a.edit(func(t *sales.Table) {
		if walletIn(t) != u.String() {
			t.KeepMemo(walletMemo, []byte(u.String()))
		}
	})
}

// Wallet returns that address, or "" if the device does not know it.
func (a Account) Wallet() (string, error) { return device.FromTable(a.Device, walletIn) }

func walletIn(t *sales.Table) string {
	if kept := t.Memo(walletMemo); kept != nil {
		return string(kept)
	}
	const local = "http://127.0.0.1:%d" // `tallyline-node up` has its wallet one port below its first node
	var port int
	if _, err := fmt.Sscanf(t.Roster.CommitteeOf(0).Nodes[0].Web, local, &port); err != nil {
		return ""
	}
	return fmt.Sprintf(local+"/", port-1)
}
