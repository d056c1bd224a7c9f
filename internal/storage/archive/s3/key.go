package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"tidewater.example/sealed/internal/base/text"
)

// keyOf returns the key that a bucket's URL names.
func keyOf(query url.Values) (*credentials.Credentials, error) {
	key := credentials.NewEnvAWS()
	if query.Has("credentials") || query.Has("profile") {
		usual := filepath.Join(os.Getenv("HOME"), ".aws", "credentials")
		key = credentials.New(keyFile{
			path:    cmp.Or(query.Get("credentials"), os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), usual),
			profile: cmp.Or(query.Get("profile"), os.Getenv("AWS_PROFILE"), "default"),
		})
	}
	value, err := key.GetWithContext(nil)
	if err != nil {
		return nil, fmt.Errorf("the bucket's credentials: %w", err)
	}
	if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return nil, errors.New("the bucket has no key; add credentials=FILE to its URL, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return key, nil
}

// A keyFile is one profile of a credentials file in AWS's form. It is read for each request, so a key can be replaced
// while the node runs. The client's own reader would end a secret at a # or a ;, and quote a bad line in its error.
type keyFile struct{ path, profile string }

func (keyFile) IsExpired() bool { return true }

func (f keyFile) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return f.Retrieve()
}

func (f keyFile) Retrieve() (key credentials.Value, _ error) {
	data, err := text.ReadFile(f.path, text.MaxSettings)
	if err != nil {
		return key, err
	}
	defer clear(data)
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, IgnoreContinuation: true}, data)
	if err != nil { // it quotes the line, which may be the secret
		return key, fmt.Errorf("%s has a line that is neither [PROFILE] nor NAME = VALUE; put each value on the line of its name", f.path)
	}
	value := func(name string) string {
		before, _, _ := strings.Cut(file.Section(f.profile).Key(name).Value(), "\t") // the parser knows a comment only after a space
		return strings.TrimSpace(before)
	}
	key = credentials.Value{
		AccessKeyID:     value("aws_access_key_id"),
		SecretAccessKey: value("aws_secret_access_key"),
		SessionToken:    value("aws_session_token"),
		SignerType:      credentials.SignatureV4,
	}
	if key.AccessKeyID == "" || key.SecretAccessKey == "" {
		return key, fmt.Errorf("%s needs the line [%s], and below it aws_access_key_id and aws_secret_access_key", f.path, f.profile)
	}
	return key, nil
}
