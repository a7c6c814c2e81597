package protocol

// Stopped lists devices that were barred or lost while their grants had not expired. Each list is in rising order.
type Stopped struct {
	Barred []DeviceID
	Lost   []DeviceID
}

// walk writes each device as its distance from the one before, which takes a byte or two.
func (s *Stopped) walk(c *codec) {
	for _, devices := range []*[]DeviceID{&s.Barred, &s.Lost} {
		var previous DeviceID
		list(c, devices, MaxAnswerBytes, func(id *DeviceID, c *codec) {
			gap := *id - previous
			if number(c, &gap); c.reading {
				*id = previous + gap
				c.require(*id > previous, Malformed, "the stopped devices are out of order")
			}
			previous = *id
		})
	}
}

// Encode returns the lists' bytes.
func (s *Stopped) Encode() []byte { return encode(s.walk) }

// DecodeStopped reads what Encode wrote.
func DecodeStopped(b []byte) (*Stopped, error) { return decodeAs(b, (*Stopped).walk) }
