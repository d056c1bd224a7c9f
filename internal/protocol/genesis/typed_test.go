package genesis

import (
	"strings"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
)

func TestNoSlipOfTheHandGivesAnotherKey(t *testing.T) {
	key := sign.KeyFromSeed([32]byte{1}).Public()
	for _, use := range []KeyUse{HolderKey, GrantKey} {
		good := use.Format(key)
		for _, typed := range []string{good, strings.ToUpper(good), "\ufeff" + good + "\r\n"} {
			if got, err := use.Parse([]byte(typed)); err != nil || got != key {
				t.Errorf("%q gives %x, %v", typed, got, err)
			}
		}
		var slips []string
		for i := range good {
			slips = append(slips, good[:i], good[:i]+good[i+1:])
			for _, digit := range "0123456789abcdef" {
				slips = append(slips, good[:i]+string(digit)+good[i+1:])
			}
			if i > 0 {
				slips = append(slips, good[:i-1]+good[i:i+1]+good[i-1:i]+good[i+1:])
			}
		}
		for _, typed := range slips {
			if _, err := use.Parse([]byte(typed)); err == nil && typed != good {
				t.Errorf("%s passes for %s", typed, good)
			}
		}
	}
}
