package queue

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"hash/crc32"
)

// The file is a head and then records, each of which begins with a header at a multiple of headerSize. So no header
// lies across two sectors, and a power cut leaves each one either as it was or as it was last written.
//
//	header  = "SLQ" ‖ u8(version) ‖ u8(kind) ‖ 0³ ‖ u32(size of label) ‖ u32(size of body) ‖ id⁸ ‖ secret³² ‖ 0⁴ ‖ CRC-32C
//	record  = header ‖ AES-GCM(u16(size of key) ‖ key ‖ label) ‖ AES-GCM(body) ‖ zeros up to the next multiple
const (
	headerSize = 64
	magic      = "SLQ"
	version    = 1
)

// A kind says what a header begins.
type kind uint8

const (
	kindHead   kind = 1 // the file's first header; its id changes whenever the file does
	kindLive   kind = 2
	kindErased kind = 3 // it has no secret any more, so nothing can open what follows
)

// The parts of a record. They are sealed apart, so that a damaged body leaves its key known.
const (
	labelPart byte = iota
	bodyPart
)

// An ID tells a record from an earlier or later one under the same key.
type ID [8]byte

func newID() (id ID) {
	rand.Read(id[:])
	return id
}

type header struct {
	version             uint8
	kind                kind
	labelSize, bodySize uint32 // as sealed
	id                  ID
	secret              [32]byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (h *header) encode() []byte {
	b := make([]byte, headerSize)
	copy(b, magic)
	b[3], b[4] = version, byte(h.kind)
	binary.BigEndian.PutUint32(b[8:], h.labelSize)
	binary.BigEndian.PutUint32(b[12:], h.bodySize)
	copy(b[16:], h.id[:])
	copy(b[24:], h.secret[:])
	binary.BigEndian.PutUint32(b[60:], crc32.Checksum(b[:60], castagnoli))
	return b
}

func decodeHeader(b []byte) (header, bool) {
	if string(b[:3]) != magic || binary.BigEndian.Uint32(b[60:]) != crc32.Checksum(b[:60], castagnoli) {
		return header{}, false
	}
	return header{
		version: b[3], kind: kind(b[4]), labelSize: binary.BigEndian.Uint32(b[8:]), bodySize: binary.BigEndian.Uint32(b[12:]),
		id: ID(b[16:24]), secret: [32]byte(b[24:56]),
	}, true
}

// size returns the bytes of the record that the header begins.
func (h *header) size() int64 {
	sealed := int64(h.labelSize) + int64(h.bodySize)
	return headerSize + (sealed+headerSize-1)/headerSize*headerSize
}

func (h *header) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(h.secret[:]) // only a wrong size fails
	aead, _ := cipher.NewGCM(block)
	return aead
}

// nonce needs no randomness, since a secret seals one record.
func nonce(part byte) []byte { return []byte{11: part} }

func (h *header) open(part byte, sealed []byte) (_ []byte, ok bool) {
	opened, err := h.cipher().Open(sealed[:0], nonce(part), sealed, nil)
	return opened, err == nil
}

// newRecord returns a live record and its header.
func newRecord(key string, label, body []byte) ([]byte, header) {
	h := header{kind: kindLive, id: newID()}
	rand.Read(h.secret[:])
	aead := h.cipher()
	named := append(append(binary.BigEndian.AppendUint16(nil, uint16(len(key))), key...), label...)
	h.labelSize, h.bodySize = uint32(len(named)+aead.Overhead()), uint32(len(body)+aead.Overhead())
	record := append(make([]byte, 0, h.size()), h.encode()...)
	record = aead.Seal(record, nonce(labelPart), named, nil)
	record = aead.Seal(record, nonce(bodyPart), body, nil)
	return record[:h.size()], h
}

// openLabel returns the key and the label of a record's first part.
func (h *header) openLabel(sealed []byte) (key string, label []byte, ok bool) {
	named, ok := h.open(labelPart, sealed)
	if !ok || len(named) < 2 {
		return "", nil, false
	}
	end := 2 + int(binary.BigEndian.Uint16(named))
	if end > len(named) {
		return "", nil, false
	}
	return string(named[2:end]), named[end:], true
}
