package membership

import (
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/protocol"
)

// SaveHandovers durably replaces the handovers in a folder.
func SaveHandovers(folder *home.Home, roster *protocol.Roster) error {
	return saveHandovers(folder, roster)
}
