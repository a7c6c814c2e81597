package main

import (
	"encoding/json"
	"path/filepath"
	"slices"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// custodyName is the file that says since when the stewards could have seen the key in a device's folder. It goes once the device is added.
const custodyName = "custody.json"

// deviceToAdd is newDevice, but refuses the stewards a key that one who has left could have seen. A folder with no record may be of any age.
func (s *session) deviceToAdd(dir string) (*device.Device, error) {
	if len(s.flags.stewards) == 0 {
		return newDevice(dir, s.Roster())
	} else if _, err := s.inbox(); err != nil { // to learn of every handover
		return nil, err
	}
	s.progressed()
	_, unopened := openDevice(dir)
	d, err := newDevice(dir, s.Roster())
	if err != nil {
		return d, err
	}
	s.finished = filepath.Join(dir, custodyName)
	if protocol.CodeOf(unopened) == device.NoDevice {
		text, err := json.Marshal(s.Point())
		if err != nil {
			return nil, err
		}
		return d, keyfile.Replace(s.finished, text)
	}
	var custody steward.Custody
	if getJSON(s.finished, &custody.Since) != nil {
		custody = steward.Custody{}
	}
	if !custody.Broken(s.Roster(), protocol.Clerk{}) {
		return d, nil
	}
	view, err := s.readAccount()
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(view.Devices, func(v protocol.DeviceView) bool { return v.Key == protocol.PublicKeyOf(d.Identity().Key) }) {
		return d, nil // An earlier try has added it.
	}
	return nil, cli.Errorf(keySeen, "a steward who could have seen the key in %s has left office, or a loss was accepted, so it was not added; "+
		"remove that folder, or choose another", dir)
}
