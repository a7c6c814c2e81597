package ledger

// blobs are numbered byte strings, each in a chain of equal links. As slices, a million strings that all grow
// would leave the memory of each size that they had outgrown almost empty, and yet in use.
type blobs struct {
	heads  table[uint32, blobHead]
	chunks []*[linksPerChunk]blobLink
	links  uint32 // how many there are; they are numbered from 1
	buffer []byte
}

const linksPerChunk = 256

type blobHead struct{ first, size uint32 }

type blobLink struct {
	next uint32
	data [60]byte
}

// link returns the link that a number leads to. If that is 0, it first sets it to a new one's.
func (b *blobs) link(number *uint32) *blobLink {
	if *number == 0 {
		if b.links%linksPerChunk == 0 {
			b.chunks = append(b.chunks, new([linksPerChunk]blobLink))
		}
		b.links++
		*number = b.links
	}
	return &b.chunks[(*number-1)/linksPerChunk][(*number-1)%linksPerChunk]
}

// set keeps a copy. A string that shrinks keeps its links, for when it grows again.
func (b *blobs) set(i uint32, data []byte) {
	b.heads.skipTo(i + 1)
	head := b.heads.edit(i)
	head.size = uint32(len(data))
	for number := &head.first; len(data) > 0; {
		link := b.link(number)
		data, number = data[copy(link.data[:], data):], &link.next
	}
}

// get returns a string that has been set. The next call overwrites it.
func (b *blobs) get(i uint32) []byte {
	head := b.heads.at(i)
	b.buffer = b.buffer[:0]
	for number := &head.first; len(b.buffer) < int(head.size); {
		link := b.link(number)
		b.buffer, number = append(b.buffer, link.data[:]...), &link.next
	}
	return b.buffer[:head.size]
}
