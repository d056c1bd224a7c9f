package agent

import "testing"

func TestOnlyACompressionCountsAsAnEncoding(t *testing.T) {
	for want, encodings := range map[bool][]string{
		true:  {"gzip", "X-GZIP", "identity, br", "deflate", "zstd", "compress", "lz4"},
		false: {"", "identity", "UTF-8", "ISO-8859-1", "US-ASCII", "windows-1252", "hebrew", "binary"},
	} {
		for _, encoding := range encodings {
			if compression.MatchString(encoding) != want {
				t.Errorf("%q is taken for a compression: %t", encoding, !want)
			}
		}
	}
}
