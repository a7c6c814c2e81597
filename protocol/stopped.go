package protocol

import "ferrowmere.coop/tallyline/internal/platform/codec"

// Stopped lists devices that were barred or lost while their grants had not expired. Each list is in rising order.
type Stopped struct {
	Barred []DeviceID
	Lost   []DeviceID
}

// walk writes each device as its distance from the one before, which takes a byte or two.
func (s *Stopped) walk(c *codec.Codec) {
	for _, devices := range []*[]DeviceID{&s.Barred, &s.Lost} {
		var previous DeviceID
		codec.List(c, devices, MaxAnswerBytes, func(id *DeviceID, c *codec.Codec) {
			gap := *id - previous
			if codec.Number(c, &gap); c.Reading() {
				*id = previous + gap
				c.Require(*id > previous, "the stopped devices are out of order")
			}
			previous = *id
		})
	}
}

// Encode returns the lists' bytes.
func (s *Stopped) Encode() []byte { return encode(s.walk) }

// DecodeStopped reads what Encode wrote.
func DecodeStopped(b []byte) (*Stopped, error) { return decodeAs(b, (*Stopped).walk) }
