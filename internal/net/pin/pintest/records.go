package pintest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

// UnfinishedMessage returns TLS 1.3 records that carry all but the last byte of a certificate message
// of 256 KiB. They follow the first record of data from a client that wrote keyLog,
// under TLS_AES_128_GCM_SHA256.
func UnfinishedMessage(keyLog string) (records []byte) {
	_, rest, _ := strings.Cut(keyLog, "CLIENT_TRAFFIC_SECRET_0 ")
	secret, _ := hex.DecodeString(strings.Fields(rest)[1])
	expand := func(label string, size int) []byte { // RFC 8446, 7.1
		info := fmt.Sprintf("\x00%c%ctls13 %s\x00", size, 6+len(label), label)
		key, _ := hkdf.Expand(sha256.New, secret, info, size)
		return key
	}
	block, _ := aes.NewCipher(expand("key", 16))
	aead, _ := cipher.NewGCM(block)
	const certificate, handshake, applicationData = 11, 22, 23
	message := append([]byte{certificate, 4, 0, 0}, make([]byte, 256<<10-1)...)
	for number := byte(1); len(message) > 0; number++ {
		part := append(bytes.Clone(message[:min(len(message), 16<<10)]), handshake)
		message = message[len(part)-1:]
		nonce, size := expand("iv", 12), len(part)+aead.Overhead()
		nonce[11] ^= number
		head := []byte{applicationData, 3, 3, byte(size >> 8), byte(size)}
		records = aead.Seal(append(records, head...), nonce, part, head)
	}
	return records
}
