package s3_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tidewater.example/sealed/internal/storage/archive"
	"tidewater.example/sealed/internal/storage/archive/s3"
	"tidewater.example/sealed/internal/storage/archive/s3/s3test"
)

const plainKey = "[default]\naws_access_key_id = nodes\naws_secret_access_key = hidden\n"

func openWith(t *testing.T, endpoint, credentials string) (*s3.Bucket, error) {
	path := filepath.Join(t.TempDir(), "credentials")
	ok(t, os.WriteFile(path, []byte(credentials), 0o600))
	return s3.Open("s3://sealed/north?endpoint=" + endpoint + "&credentials=" + path)
}

// mock returns a bucket with versioning and no rules, in a store that lets answer take any request first.
// It stands for behaviour that other stores document, and that the real one of these tests lacks.
func mock(t *testing.T, answer func(http.ResponseWriter, *http.Request) (taken bool)) *s3.Bucket {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.Header().Set("Last-Modified", "Tue, 01 Jun 2027 12:00:00 GMT")
		switch {
		case answer(w, r):
		case r.URL.Query().Has("lifecycle"):
			refuse(w, http.StatusNotFound, "NoSuchLifecycleConfiguration")
		case r.URL.Query().Has("versioning"):
			io.WriteString(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		case r.Method != http.MethodPut:
			io.WriteString(w, "data")
		}
	}))
	t.Cleanup(server.Close)
	b, err := openWith(t, server.URL, plainKey)
	ok(t, err)
	return b
}

func refuse(w http.ResponseWriter, status int, code string) bool {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	return true
}

func read(t *testing.T, b *s3.Bucket, version string) error {
	return b.Read(t.Context(), archive.Copy{Name: "l/1.common", Version: version, Size: 4}, make([]byte, 4), 0)
}

func wantUnsafe(t *testing.T, b *s3.Bucket, unsafe bool, when string) {
	t.Helper()
	if err := b.CheckLasts(t.Context()); errors.Is(err, archive.ErrUnsafe) != unsafe || !unsafe && err != nil {
		t.Errorf("%s the check gives %v", when, err)
	}
}

func TestTheGuidesBucketLasts(t *testing.T) {
	t.Parallel()
	b := s3test.Start(t).Open("north")
	wantCopy(t, b, put(t, b, "l/1.common", []byte("the true file")), []byte("the true file"))
	wantUnsafe(t, b, false, "with the guide's policy")
}

func TestALifecycleRuleThatCouldReachTheFilesIsUnsafe(t *testing.T) {
	t.Parallel()
	const on, expires = "<Status>Enabled</Status>", "<Expiration><Days>30</Days></Expiration>"
	for rule, unsafe := range map[string]bool{
		on + expires: true,
		on + "<Expiration><Date>2040-01-01T00:00:00Z</Date></Expiration>":                                                    true,
		on + "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>":                 true,
		on + "<Transition><Days>9</Days><StorageClass>DEEP_ARCHIVE</StorageClass></Transition>":                              true,
		on + expires + "<Filter><Prefix>nor</Prefix></Filter>":                                                               true,
		on + expires + "<Prefix>north/l/</Prefix>":                                                                           true,
		on + expires + "<Filter><ObjectSizeGreaterThan>9999</ObjectSizeGreaterThan></Filter>":                                true,
		on + expires + "<Filter><And><Prefix>logs/</Prefix><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>":        false,
		on + expires + "<Filter><Prefix>northern/</Prefix></Filter>":                                                         false,
		on + "<Transition><Days>30</Days><StorageClass>STANDARD_IA</StorageClass></Transition>":                              false,
		on + "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>": false,
		"<Status>Disabled</Status>" + expires:                                                                                false,
	} {
		b := mock(t, func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("lifecycle") {
				fmt.Fprintf(w, "<LifecycleConfiguration><Rule><ID>tidy</ID>%s</Rule></LifecycleConfiguration>", rule)
			}
			return r.URL.Query().Has("lifecycle")
		})
		wantUnsafe(t, b, unsafe, "under "+rule)
	}
	b := mock(t, func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.Query().Has("lifecycle") && refuse(w, http.StatusForbidden, "AccessDenied")
	})
	wantUnsafe(t, b, true, "with no right to read the rules")
}

func TestEveryTransitionOfALifecycleRuleCounts(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"Transition", "NoncurrentVersionTransition"} {
		for classes, unsafe := range map[string]bool{
			"GLACIER STANDARD_IA": true, "STANDARD_IA DEEP_ARCHIVE GLACIER_IR": true, "STANDARD_IA GLACIER": true, "STANDARD_IA GLACIER_IR": false,
			"ARCHIVE": true, "INTELLIGENT_TIERING": true, "VOUCHED_FOR": false, "VOUCHED_FOR CLOUD": true,
		} {
			rules := "<Rule><Status>Disabled</Status></Rule><Rule><Status>Enabled</Status>"
			for class := range strings.FieldsSeq(classes) {
				rules += fmt.Sprintf("<%s><StorageClass>%s</StorageClass></%[1]s>", kind, class)
			}
			b := mock(t, func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Query().Has("lifecycle") {
					fmt.Fprintf(w, "<LifecycleConfiguration>%s</Rule></LifecycleConfiguration>", rules)
				}
				return r.URL.Query().Has("lifecycle")
			})
			b.ReadableClasses = []string{"VOUCHED_FOR"}
			wantUnsafe(t, b, unsafe, "under "+rules)
		}
	}
}

func TestAFileWithADateOfDeletionIsUnsafeUntilItHasNone(t *testing.T) {
	t.Parallel()
	var mended atomic.Bool
	b := mock(t, func(w http.ResponseWriter, _ *http.Request) bool {
		if !mended.Load() {
			w.Header().Set("X-Amz-Expiration", `expiry-date="Thu, 01 Jul 2027 00:00:00 GMT", rule-id="tidy"`)
		}
		return false
	})
	ok(t, read(t, b, "v1"))
	wantUnsafe(t, b, true, "after a read with a date")
	mended.Store(true)
	wantUnsafe(t, b, false, "once the rule is gone")
}

func TestFilesWithoutVersionsAreUnsafeUntilPutsGetOne(t *testing.T) {
	t.Parallel()
	var mended atomic.Bool
	b := mock(t, func(w http.ResponseWriter, _ *http.Request) bool {
		if mended.Load() {
			w.Header().Set("X-Amz-Version-Id", "v2")
		}
		return false
	})
	ok(t, read(t, b, "null"))
	wantUnsafe(t, b, true, "under a prefix without versioning")
	mended.Store(true)
	wantUnsafe(t, b, false, "once versioning covers it")
}

func TestAPutHasTheChecksumThatObjectLockRequires(t *testing.T) {
	t.Parallel()
	sum := sumOf([]byte("data")).MD5
	b := mock(t, func(w http.ResponseWriter, r *http.Request) bool {
		return r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]) && refuse(w, http.StatusBadRequest, "InvalidRequest")
	})
	_, err := archive.PutBytes(t.Context(), b, "l/1.common", []byte("data"))
	ok(t, err)
}

func TestAPassingErrorIsRetriedAndALastingOneIsNot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fail     func(http.ResponseWriter)
		failures int64
		requests int64
		works    bool
	}{
		"one 503":    {func(w http.ResponseWriter) { refuse(w, 503, "SlowDown") }, 1, 2, true},
		"a cut body": {func(w http.ResponseWriter) { w.Header().Set("Content-Length", "4") }, 1, 2, true},
		"always 500": {func(w http.ResponseWriter) { refuse(w, 500, "InternalError") }, 99, 3, false},
		"a refusal":  {func(w http.ResponseWriter) { refuse(w, 403, "AccessDenied") }, 99, 1, false},
	} {
		var requests atomic.Int64
		b := mock(t, func(w http.ResponseWriter, _ *http.Request) bool {
			fails := requests.Add(1) <= c.failures
			if fails {
				c.fail(w)
			}
			return fails
		})
		if err := read(t, b, "v1"); (err == nil) != c.works || requests.Load() != c.requests {
			t.Errorf("%s: %d requests, and the error %v", name, requests.Load(), err)
		}
	}
}

func TestASecretIsReadWholeAndNeverShown(t *testing.T) {
	t.Parallel()
	const secret = "a#b;c%d"
	endpoint := s3test.Start(t).SetNodesSecret(secret)
	file := strings.Replace(plainKey, "hidden", secret, 1)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(file, "\n", "\r\n"))
	ok(t, err)
	for _, saved := range []string{file, utf16, strings.Replace(file, secret, secret+" # since June", 1), strings.Replace(file, secret, secret+"\t# since June", 1)} {
		b, err := openWith(t, endpoint, saved)
		ok(t, err)
		ok(t, b.Check(t.Context()))
	}
	for _, saved := range []string{strings.Replace(plainKey, "= hidden", "=\nhidden", 1), strings.Replace(plainKey, "default", "other", 1)} {
		if _, err := openWith(t, endpoint, saved); err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%q gives the error %v", saved, err)
		}
	}
}
