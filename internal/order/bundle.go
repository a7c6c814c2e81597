package order

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"ferrowmere.coop/tallyline/protocol"
)

// A load is an amount of work: some commands are many and small, others few and large.
type load struct{ commands, bytes int }

var (
	maxBundle  = load{commands: 256, bytes: 2 * protocol.MaxCommandBytes}
	maxBlock   = load{commands: protocol.MaxBlockCommands, bytes: 4 << 20}
	maxWaiting = maxBlock // at the node where they were submitted; more would only wait longer
)

const maxEngineBlockBytes = 5 << 20

func (l load) plus(other load) load  { return load{l.commands + other.commands, l.bytes + other.bytes} }
func (l load) minus(other load) load { return load{l.commands - other.commands, l.bytes - other.bytes} }
func (l load) within(limit load) bool {
	return l.commands <= limit.commands && l.bytes <= limit.bytes
}

func loadOf(commands ...[]byte) load {
	total := load{commands: len(commands)}
	for _, command := range commands {
		total.bytes += len(command)
	}
	return total
}

// A digest names a bundle.
type digest [sha256.Size]byte

// A bundle is the commands that one node received within a moment. The engine's costs are per
// transaction, so it is given bundles and not commands.
type bundle struct {
	digest   digest
	data     []byte
	commands [][]byte // within data
}

// saltSize random bytes open each bundle, so that a command sent again is ordered, and answered, again.
const saltSize = 8

func newBundle(commands [][]byte) (*bundle, bool) {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	return decodeBundle(encodeList(append([][]byte{salt}, commands...)...))
}

func decodeBundle(data []byte) (*bundle, bool) {
	items, ok := decodeList(data, 1+maxBundle.commands)
	if !ok || len(items) < 2 || len(items[0]) != saltSize || !loadOf(items[1:]...).within(maxBundle) {
		return nil, false
	}
	return &bundle{digest: sha256.Sum256(data), data: data, commands: items[1:]}, true
}

func (b *bundle) load() load { return loadOf(b.commands...) }

// bundleAll packs commands into as few bundles as will hold them.
func bundleAll(commands [][]byte) (bundles []*bundle) {
	for len(commands) > 0 {
		count, size := 1, loadOf(commands[0])
		for ; count < len(commands); count++ {
			if size = size.plus(loadOf(commands[count])); !size.within(maxBundle) {
				break
			}
		}
		if b, ok := newBundle(commands[:count]); ok {
			bundles = append(bundles, b)
		}
		commands = commands[count:]
	}
	return bundles
}

// encodeList puts each item after its length.
func encodeList(items ...[]byte) []byte {
	data := make([]byte, 0, loadOf(items...).bytes+4*len(items))
	for _, item := range items {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(item))), item...)
	}
	return data
}

// decodeList returns slices of data, at most limit of them.
func decodeList(data []byte, limit int) (items [][]byte, ok bool) {
	for len(data) > 0 {
		if len(data) < 4 || len(items) == limit {
			return nil, false
		}
		size, rest := uint64(binary.BigEndian.Uint32(data)), data[4:]
		if size > uint64(len(rest)) {
			return nil, false
		}
		items, data = append(items, rest[:size:size]), rest[size:]
	}
	return items, true
}
