package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"ferrowmere.coop/tallyline/protocol"
)

// HandoversSuffix names the file, beside a charter, by which it leads to the
// present committee even after its own nodes have all gone.
const HandoversSuffix = ".handovers"

// ReadCharter reads a charter, and any handovers that were kept beside it.
func ReadCharter(path string) (*protocol.Roster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the charter: %w", err)
	}
	roster, err := protocol.ParseCharter(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	handovers, _ := os.ReadFile(path + HandoversSuffix) // there need be none
	return roster.FollowText(handovers), nil
}

// PrintCard shows a node's or a steward's card as text to put in a message.
func PrintCard(w io.Writer, card any) {
	text, _ := json.MarshalIndent(card, "", "  ") // A card has only strings and keys.
	fmt.Fprintf(w, "Send this card to whoever drafts the charter. It holds no secret.\n\n%s\n", text)
}

// ReserveQuestion is put to whoever founds a ledger.
const ReserveQuestion = "How much may the reserve lend? At 0.00, where it starts, the cooperative risks nothing,\n" +
	"and a member who loses a device for good never gets back the credit that it carried."
