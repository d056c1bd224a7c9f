package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
)

// auditSeed is the secret of an audit key itself, and no seed of it, since a grant's box gives nothing else back.
const auditSeed SeedKind = "SEALED-AUDIT-KEY-1-"

// SaveAuditKey creates a file that only its owner can read. It never replaces a file.
func SaveAuditKey(path string, secret *share.AuditSecret) error {
	s, public := secret.Scalar(), secret.Public()
	return Create(path, fmt.Appendf(nil, "# audit key: %x\n%s", public[:], auditSeed.Line(s.Bytes())), 0o600)
}

// LoadAuditKey reads a file that SaveAuditKey made.
func LoadAuditKey(path string) (*share.AuditSecret, error) {
	encoded, _, err := LoadSeed(path, auditSeed)
	if err != nil {
		return nil, err
	}
	var s group.Scalar
	if s.SetBytes(encoded) != nil || s.IsZero() {
		return nil, code.BadConfig.Errorf("key: %s holds no audit key; get the file from another holder, or from `sealed member export-audit-keys`", path)
	}
	return share.AuditSecretOf(s), nil
}

// AuditKeyPath returns a name for the file of an audit key that LoadAuditKeysIn finds, and that no other key has.
func AuditKeyPath(folder string, secret *share.AuditSecret) string {
	public := secret.Public()
	return filepath.Join(folder, fmt.Sprintf("audit-%x.key", public[:8]))
}

// LoadAuditKeysIn reads the files of a folder whose names begin with "audit" and end in ".key".
func LoadAuditKeysIn(folder string) (secrets []*share.AuditSecret, _ error) {
	files, err := os.ReadDir(folder)
	if err != nil {
		return nil, code.BadConfig.Errorf("looking for audit keys: %v", err)
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), "audit") || !strings.HasSuffix(file.Name(), ".key") {
			continue
		}
		secret, err := LoadAuditKey(filepath.Join(folder, file.Name()))
		if err != nil {
			return nil, err
		}
		secrets = append(secrets, secret)
	}
	return secrets, nil
}
