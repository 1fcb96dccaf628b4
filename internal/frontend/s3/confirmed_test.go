package s3_test

import (
	"context"
	"net/http"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// at is a frontend of another box. With no secret, that is an ordinary one.
func at(t *testing.T, box *apitest.Box, secret []byte) rig {
	return newRigWithoutBucket(t, func(cfg *s3.Config) {
		cfg.Reader = box
		cfg.Catalog = box
		cfg.Settings = box
		cfg.Keyring = access.New(box, secret)
	})
}

func (r rig) keys(grant access.Grant) access.Keys {
	return must(access.New(r.box, []byte(secret)).Create(r.ctx, grant))
}

func TestABoxThatIsCutOffRefusesAPublishersReadAndServesEveryoneElse(t *testing.T) {
	for kind, boxSecret := range map[string][]byte{"trusted": []byte(secret), "ordinary": nil} {
		t.Run(kind, func(t *testing.T) {
			network := newRig(t)
			old := network.put("inbox", "old")
			publisher := network.keys(access.Grant{Role: access.Publisher, Buckets: []string{"clips"}})
			outsider := network.keys(access.Grant{Role: access.Publisher, Buckets: []string{"other"}})
			observer := network.keys(access.Grant{Role: access.Observer})
			r := at(t, network.box.CutOff(), boxSecret)
			network.put("inbox", "new")

			for _, tool := range []rig{r, r.as(publisher)} {
				tool.refused("ServiceUnavailable")(tool.GetObject(r.ctx, r.getting("inbox")))
				tool.refused("ServiceUnavailable")(tool.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("inbox")}))
				tool.refused("ServiceUnavailable")(tool.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("absent")}))
				named := r.getting("inbox")
				named.VersionId = old.VersionId
				tool.reads(named, "old")
			}
			r.as(outsider).reads(r.getting("inbox"), "old")
			r.as(observer).reads(r.getting("inbox"), "old")
			presigned := must(sdk.NewPresignClient(r.Client).PresignGetObject(r.ctx, r.getting("inbox")))
			for _, url := range []string{presigned.URL, r.server.URL + "/clips/inbox"} {
				if got := r.plainly(http.MethodGet, url, ""); got != http.StatusOK {
					t.Errorf("%s got %d", url, got)
				}
			}
		})
	}
}

func TestAnOrdinaryBoxThatIsCutOffTakesAKeyThatItHasNotHeardOfForAPublishers(t *testing.T) {
	network := newRig(t)
	network.put("inbox", "old")
	r := at(t, network.box.CutOff(), nil)
	r.refused("ServiceUnavailable")(r.as(network.keys(access.Grant{Role: access.Publisher})).GetObject(r.ctx, r.getting("inbox")))
	r.as(access.Keys{AccessKey: "anonymous", SecretKey: "none", Region: access.Region}).reads(r.getting("inbox"), "old")
}

func TestABoxRefusesListingsAndTagsInACutsFirstMoment(t *testing.T) {
	network := newRig(t)
	network.put("inbox", "old")
	r := at(t, network.box.CutOff(), []byte(secret))
	r.refused("ServiceUnavailable")(r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket}))
	r.refused("ServiceUnavailable")(r.ListObjectVersions(r.ctx, &sdk.ListObjectVersionsInput{Bucket: r.bucket}))
	r.refused("ServiceUnavailable")(r.ListBuckets(r.ctx, nil))
	r.refused("ServiceUnavailable")(r.GetObjectTagging(r.ctx, &sdk.GetObjectTaggingInput{Bucket: r.bucket, Key: new("inbox")}))
}

// A lacksNewest knows a name's newest version, and can reach the bytes only of the one before.
type lacksNewest struct{ api.Reader }

func (l lacksNewest) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := l.Reader.Open(ctx, q)
	if err != nil {
		return answer, err
	}
	if max(q.MinVersion, q.MinPosition) >= answer.Record.Version {
		return api.Answer{}, object.Refuse(object.NotNow, "it is out of reach")
	}
	q.Version = answer.Record.Previous
	answer, err = l.Reader.Open(ctx, q)
	answer.Stale = true
	return answer, err
}

func TestAPublisherIsNotGivenAnOlderVersionWhenTheNewestIsOutOfReach(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Reader = lacksNewest{cfg.Reader} })
	r.put("inbox", "old")
	r.put("inbox", "new")
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, r.getting("inbox")))
	r.as(r.keys(access.Grant{Role: access.Observer})).reads(r.getting("inbox"), "old")
}
