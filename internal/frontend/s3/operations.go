package s3

import (
	"net/http"

	"harborline.example/tidewater/internal/auth/private"
)

type level uint8

const (
	atRoot level = iota
	atBucket
	atObject
)

// An operation is chosen by its level, its method, and a query parameter if it has one.
type operation struct {
	level     level
	method    string
	parameter string
	serve     func(*call) error
	// options are the other parameters that it understands, and headers the conditions and x-amz- headers.
	options, headers string
	needs            need
}

// A need is what must be so before an operation is served.
type need uint8

const (
	// nothing is for reads: they need no signature, unless the Reader finds that the bucket is private.
	nothing need = iota
	// signature is one by a key that may publish to the bucket.
	signature
	// existingBucket is that, and that the bucket exists.
	existingBucket
	// currentBucket is that, and that the box is confirmed to be up to date. A sync acts on what a listing lacks, and S3 has no way to mark one stale.
	// It is also for a write that only checks what the box knows, and so never reaches the ledger.
	currentBucket
)

func (op operation) public() bool { return op.needs == nothing }

func (op operation) isRead() bool { return op.method == http.MethodGet || op.method == http.MethodHead }

// ignoresBody reports whether a write reads no body, even if it is sent one.
func (op operation) ignoresBody() bool {
	return op.method == http.MethodDelete || op.parameter == "uploads"
}

// changesObject reports whether a write may make or delete a version of the request's object, and so must wait its turn.
func (op operation) changesObject() bool {
	return op.level == atObject && (op.parameter == "" || op.method == http.MethodPost)
}

const readOptions = private.Parameter + " versionId partNumber=1 response-cache-control response-content-disposition response-content-encoding " +
	"response-content-language response-content-type response-expires"

// operations is all of S3 that the frontend has. The first match is taken.
var operations = [...]operation{
	{
		level:   atRoot,
		method:  "GET",
		serve:   (*call).listBuckets,
		needs:   signature,
		options: "prefix max-buckets continuation-token bucket-region=tidewater",
	},

	{level: atBucket, method: "GET", parameter: "location", serve: (*call).bucketLocation, needs: currentBucket},
	{level: atBucket, method: "GET", parameter: "versioning", serve: (*call).bucketVersioning, needs: currentBucket},
	{
		level:     atBucket,
		method:    "GET",
		parameter: "versions",
		serve:     (*call).listVersions,
		needs:     currentBucket,
		options:   "prefix delimiter encoding-type=url max-keys key-marker version-id-marker",
		headers:   listHeaders,
	},
	{
		level:     atBucket,
		method:    "GET",
		parameter: "uploads",
		serve:     (*call).listUploads,
		needs:     currentBucket,
		options:   "prefix delimiter encoding-type=url max-uploads key-marker upload-id-marker",
	},
	{level: atBucket, method: "GET", parameter: "lifecycle", serve: (*call).getLifecycle, needs: currentBucket},
	{level: atBucket, method: "GET", parameter: "cors", serve: (*call).getCORS, needs: currentBucket},
	{level: atBucket, method: "GET", parameter: "website", serve: (*call).getWebsite, needs: currentBucket},
	{level: atBucket, method: "GET", parameter: "tagging", serve: (*call).getBucketTags, needs: currentBucket},
	{
		level:   atBucket,
		method:  "GET",
		serve:   (*call).listObjects,
		needs:   currentBucket,
		options: "prefix delimiter encoding-type=url max-keys marker list-type=2,1 start-after continuation-token fetch-owner",
		headers: listHeaders,
	},
	{level: atBucket, method: "HEAD", serve: (*call).headBucket, needs: currentBucket},
	{level: atBucket, method: "PUT", parameter: "versioning", serve: (*call).enableVersioning, needs: existingBucket},
	{level: atBucket, method: "PUT", parameter: "lifecycle", serve: (*call).putLifecycle, needs: existingBucket},
	{level: atBucket, method: "PUT", parameter: "cors", serve: (*call).putCORS, needs: existingBucket},
	{level: atBucket, method: "PUT", parameter: "website", serve: (*call).putWebsite, needs: existingBucket},
	{level: atBucket, method: "PUT", parameter: "tagging", serve: (*call).putBucketTags, needs: existingBucket},
	{
		level:   atBucket,
		method:  "PUT",
		serve:   (*call).createBucket,
		needs:   signature,
		headers: bucketHeaders,
	},
	{
		level:     atBucket,
		method:    "POST",
		parameter: "delete",
		serve:     (*call).deleteObjects,
		needs:     existingBucket,
		headers:   deleteHeaders,
	},
	{level: atBucket, method: "DELETE", parameter: "lifecycle", serve: (*call).deleteLifecycle, needs: existingBucket},
	{level: atBucket, method: "DELETE", parameter: "cors", serve: (*call).deleteCORS, needs: existingBucket},
	{level: atBucket, method: "DELETE", parameter: "website", serve: (*call).deleteWebsite, needs: existingBucket},
	{level: atBucket, method: "DELETE", parameter: "tagging", serve: (*call).deleteBucketTags, needs: existingBucket},
	{level: atBucket, method: "DELETE", serve: (*call).deleteBucket, needs: signature},

	{
		level:     atObject,
		method:    "GET",
		parameter: "uploadId",
		serve:     (*call).listParts,
		needs:     signature,
		options:   "max-parts part-number-marker",
	},
	{
		level:     atObject,
		method:    "GET",
		parameter: "tagging",
		serve:     (*call).getObjectTags,
		needs:     currentBucket,
		options:   "versionId",
	},
	{
		level:   atObject,
		method:  "GET",
		serve:   (*call).getObject,
		needs:   nothing,
		options: readOptions,
		headers: readHeaders,
	},
	{
		level:   atObject,
		method:  "HEAD",
		serve:   (*call).getObject,
		needs:   nothing,
		options: readOptions,
		headers: readHeaders,
	},
	{
		level:     atObject,
		method:    "PUT",
		parameter: "uploadId",
		serve:     (*call).putPart,
		needs:     signature,
		options:   "partNumber",
		headers:   sourceHeaders + "X-Amz-Copy-Source-Range",
	},
	{
		level:     atObject,
		method:    "PUT",
		parameter: "tagging",
		serve:     (*call).putObjectTags,
		needs:     existingBucket,
		options:   "versionId",
	},
	{
		level:     atObject,
		method:    "PUT",
		parameter: "acl",
		serve:     (*call).putObjectACL,
		needs:     currentBucket,
		options:   "versionId",
		headers:   aclHeaders,
	},
	{
		level:   atObject,
		method:  "PUT",
		serve:   (*call).putObject,
		needs:   existingBucket,
		headers: objectHeaders + ifHeaders + copyHeaders,
	},
	{
		level:     atObject,
		method:    "POST",
		parameter: "uploads",
		serve:     (*call).beginUpload,
		needs:     existingBucket,
		headers:   objectHeaders + "X-Amz-Metadata-Directive X-Amz-Tagging-Directive",
	},
	{
		level:     atObject,
		method:    "POST",
		parameter: "uploadId",
		serve:     (*call).completeUpload,
		needs:     existingBucket,
		headers:   ifHeaders + "X-Amz-Mp-Object-Size",
	},
	{level: atObject, method: "DELETE", parameter: "uploadId", serve: (*call).abortUpload, needs: signature},
	{
		level:     atObject,
		method:    "DELETE",
		parameter: "tagging",
		serve:     (*call).deleteObjectTags,
		needs:     existingBucket,
		options:   "versionId",
	},
	{
		level:   atObject,
		method:  "DELETE",
		serve:   (*call).deleteObject,
		needs:   existingBucket,
		options: "versionId",
		headers: deleteHeaders + "If-Match",
	},
}
