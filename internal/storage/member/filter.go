package member

import (
	"encoding/binary"
	"hash/crc32"

	"tidewater.example/sealed/internal/crypto/share"
)

// A filter is a blocked Bloom filter of the marks in one segment of the list of uses. One block answers for a mark.
// A full segment has 30 bits for each mark, and passes about one in 50,000 that it lacks.
type filter [filterBlocks * blockSize]byte

// A block is a filter's bits, and then their checksum.
type block [blockSize]byte

const (
	filterBlocks = segmentUses / 16
	blockSize    = 64
	blockBits    = (blockSize - crc32.Size) * 8
	bitsPerMark  = 9
)

// A mark is a hash, so its own bytes choose its block and its bits.
func blockOf(mark share.Mark) int { return int(binary.BigEndian.Uint16(mark[:])) % filterBlocks }

func bitOf(mark share.Mark, i int) (index int, mask byte) {
	bit := int(binary.BigEndian.Uint16(mark[2+i:])) % blockBits
	return bit / 8, 1 << (bit % 8)
}

func (f *filter) block(i int) *block { return (*block)(f[i*blockSize:]) }

func (f *filter) add(u Use) {
	b := f.block(blockOf(u.Mark))
	for i := range bitsPerMark {
		index, mask := bitOf(u.Mark, i)
		b[index] |= mask
	}
}

func (b *block) mayHold(mark share.Mark) bool {
	for i := range bitsPerMark {
		if index, mask := bitOf(mark, i); b[index]&mask == 0 {
			return false
		}
	}
	return true
}

// checksum ties a block to its place in a filter, and to the last use of that filter's segment.
func (b *block) checksum(place int, lastUse []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(lastUse)+uint32(place), crc32.IEEETable, b[:blockBits/8])
}

func (f *filter) seal(lastUse []byte) {
	for i := range filterBlocks {
		binary.BigEndian.PutUint32(f.block(i)[blockBits/8:], f.block(i).checksum(i, lastUse))
	}
}

func (b *block) sound(place int, lastUse []byte) bool {
	return binary.BigEndian.Uint32(b[blockBits/8:]) == b.checksum(place, lastUse)
}
