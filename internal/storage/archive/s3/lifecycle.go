package s3

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"

	"tidewater.example/sealed/internal/storage/archive"
)

// maxRulesSize bounds a bucket's lifecycle rules, of which S3 allows 1,000. An answer that is cut short there does not parse.
const maxRulesSize = 8 << 20

// A lifecycleRule has the storage class of each of a rule's transitions. The S3 client keeps only the last.
type lifecycleRule struct {
	lifecycle.Rule
	classes []string
}

// answerKey finds, in a request's context, the buffer that is to get a copy of the answer's body.
type answerKey struct{}

// A copyingTransport fills that buffer, since the S3 client shows no answer as it came.
type copyingTransport struct{ http.RoundTripper }

func (t copyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if answer, wanted := request.Context().Value(answerKey{}).(*bytes.Buffer); wanted && err == nil {
		answer.Reset()
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(io.LimitReader(response.Body, maxRulesSize), answer), response.Body}
	}
	return response, err
}

func (b *Bucket) readRules(ctx context.Context) ([]lifecycleRule, error) {
	var parsed *lifecycle.Configuration
	var answer bytes.Buffer
	err := b.retrying(ctx, func() (err error) {
		parsed, err = b.client.GetBucketLifecycle(context.WithValue(ctx, answerKey{}, &answer), b.bucket)
		return err
	})
	if err != nil {
		return nil, err
	}
	var transitions struct {
		Rules []struct {
			Current    []string `xml:"Transition>StorageClass"`
			Noncurrent []string `xml:"NoncurrentVersionTransition>StorageClass"`
		} `xml:"Rule"`
	}
	if err := xml.Unmarshal(answer.Bytes(), &transitions); err != nil {
		return nil, fmt.Errorf("the bucket's lifecycle rules: %w", err)
	}
	if len(transitions.Rules) != len(parsed.Rules) {
		return nil, fmt.Errorf("the bucket's lifecycle rules read as %d, and as %d", len(parsed.Rules), len(transitions.Rules))
	}
	rules := make([]lifecycleRule, len(parsed.Rules))
	for i, found := range transitions.Rules {
		rules[i] = lifecycleRule{parsed.Rules[i], slices.Concat(found.Current, found.Noncurrent)}
	}
	return rules, nil
}

func (b *Bucket) checkLifecycle(ctx context.Context) error {
	rules, err := b.readRules(ctx)
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == "NoSuchLifecycleConfiguration" || isUnsupported(answer):
		return nil
	case answer.Code == minio.AccessDenied:
		if err := b.Check(ctx); err != nil { // a key that is refused everything has yet to get its rights
			return err
		}
		return fmt.Errorf("the nodes' key may not read the bucket's lifecycle rules, which could delete its files; "+
			"allow it s3:GetLifecycleConfiguration, as the policy of docs/archive.md does: %w", archive.ErrUnsafe)
	case err != nil:
		return err
	}
	for _, rule := range rules {
		if harm := b.harmOf(rule); harm != "" {
			return fmt.Errorf("the bucket's lifecycle rule %q %s; remove it, or keep it off this prefix: %w", rule.ID, harm, archive.ErrUnsafe)
		}
	}
	return nil
}

// harmOf says what a rule may do to the files under the prefix, or nothing if it leaves them readable. A filter by tag or
// size excuses no rule, since a node cannot know which files it will match. A rule for noncurrent versions
// counts too, because any node can make the true copy noncurrent by putting another.
func (b *Bucket) harmOf(rule lifecycleRule) string {
	covered := rule.Prefix + rule.RuleFilter.Prefix + rule.RuleFilter.And.Prefix // a rule has one of them at most
	overlaps := strings.HasPrefix(b.prefix, covered) || strings.HasPrefix(covered, b.prefix)
	expires := !rule.Expiration.IsDaysNull() || !rule.Expiration.IsDateNull()
	expiresOlder := rule.NoncurrentVersionExpiration.NoncurrentDays > 0 || rule.NoncurrentVersionExpiration.NewerNoncurrentVersions > 0
	expiresAll := rule.AllVersionsExpiration.Days > 0 || rule.DelMarkerExpiration.Days > 0
	switch {
	case rule.Status == "Disabled" || !overlaps:
		return ""
	case expires || expiresOlder || expiresAll:
		return "expires its files"
	}
	for _, class := range rule.classes {
		if !slices.Contains(readableClasses, class) && !slices.Contains(b.ReadableClasses, class) {
			return fmt.Sprintf("moves its files to the class %q, which may have to be restored before it is read "+
				"(if it need not be, list it in archive_readable_classes)", class)
		}
	}
	return ""
}

// readableClasses are the storage classes of AWS and Google from which a file can always be read at once. Any store
// may invent others. INTELLIGENT_TIERING is left out, because a setting that nodes cannot see makes it freeze old files.
var readableClasses = []string{"STANDARD", "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "GLACIER_IR", "NEARLINE", "COLDLINE"}
