package object

import (
	"cmp"
	"strings"
)

// Type is the version's media type: its publisher's word, or else what its key's extension says.
func (r *Record) Type() string {
	if r.ContentType != "" {
		return r.ContentType
	}
	return r.Name.Type()
}

// Type is the media type that the key's extension stands for. The table is our own, because the
// system's differs from box to box, and every box must give the same answer.
func (n Name) Type() string {
	dot := strings.LastIndexAny(string(n), "./")
	if dot < 0 || n[dot] == '/' {
		return unknownType
	}
	return cmp.Or(mediaTypes[strings.ToLower(string(n[dot+1:]))], unknownType)
}

const unknownType = "application/octet-stream"

// mediaTypes is by extension. It has the common ones of a stock nginx, and what sites, maps and players have added since.
var mediaTypes = map[string]string{
	"html":     "text/html; charset=utf-8",
	"htm":      "text/html; charset=utf-8",
	"shtml":    "text/html; charset=utf-8",
	"js":       "text/javascript; charset=utf-8",
	"mjs":      "text/javascript; charset=utf-8",
	"cjs":      "text/javascript; charset=utf-8",
	"txt":      "text/plain; charset=utf-8",
	"text":     "text/plain; charset=utf-8",
	"log":      "text/plain; charset=utf-8",
	"md":       "text/markdown; charset=utf-8",
	"markdown": "text/markdown; charset=utf-8",
	"css":      "text/css; charset=utf-8",
	"csv":      "text/csv; charset=utf-8",
	"tsv":      "text/tab-separated-values; charset=utf-8",
	"vtt":      "text/vtt; charset=utf-8",
	"ics":      "text/calendar; charset=utf-8",
	"vcf":      "text/vcard; charset=utf-8",
	"appcache": "text/cache-manifest",
	"mml":      "text/mathml",
	"htc":      "text/x-component",

	"json":        "application/json",
	"map":         "application/json",
	"topojson":    "application/json",
	"jsonld":      "application/ld+json",
	"ndjson":      "application/x-ndjson",
	"jsonl":       "application/x-ndjson",
	"webmanifest": "application/manifest+json",
	"geojson":     "application/geo+json",
	"yaml":        "application/yaml",
	"yml":         "application/yaml",
	"toml":        "application/toml",
	"xml":         "application/xml",
	"xsd":         "application/xml",
	"xsl":         "application/xml",
	"xslt":        "application/xslt+xml",
	"xhtml":       "application/xhtml+xml",
	"xht":         "application/xhtml+xml",
	"rss":         "application/rss+xml",
	"atom":        "application/atom+xml",
	"rdf":         "application/rdf+xml",
	"gpx":         "application/gpx+xml",
	"kml":         "application/vnd.google-earth.kml+xml",
	"kmz":         "application/vnd.google-earth.kmz",
	"mvt":         "application/vnd.mapbox-vector-tile",
	"pbf":         "application/x-protobuf",
	"pmtiles":     "application/vnd.pmtiles",
	"wasm":        "application/wasm",

	"pdf":  "application/pdf",
	"epub": "application/epub+zip",
	"ps":   "application/postscript",
	"eps":  "application/postscript",
	"ai":   "application/postscript",
	"rtf":  "application/rtf",
	"doc":  "application/msword",
	"xls":  "application/vnd.ms-excel",
	"ppt":  "application/vnd.ms-powerpoint",
	"docx": "application/vnd.openxmlformats-officedocument.wordprocessingml.document",
	"xlsx": "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
	"pptx": "application/vnd.openxmlformats-officedocument.presentationml.presentation",
	"odt":  "application/vnd.oasis.opendocument.text",
	"ods":  "application/vnd.oasis.opendocument.spreadsheet",
	"odp":  "application/vnd.oasis.opendocument.presentation",
	"odg":  "application/vnd.oasis.opendocument.graphics",

	"zip":    "application/zip",
	"gz":     "application/gzip",
	"tgz":    "application/gzip",
	"tar":    "application/x-tar",
	"bz2":    "application/x-bzip2",
	"xz":     "application/x-xz",
	"zst":    "application/zstd",
	"7z":     "application/x-7z-compressed",
	"rar":    "application/vnd.rar",
	"jar":    "application/java-archive",
	"war":    "application/java-archive",
	"ear":    "application/java-archive",
	"apk":    "application/vnd.android.package-archive",
	"pkpass": "application/vnd.apple.pkpass",
	"xpi":    "application/x-xpinstall",
	"crt":    "application/x-x509-ca-cert",
	"der":    "application/x-x509-ca-cert",
	"pem":    "application/x-x509-ca-cert",

	"svg":  "image/svg+xml",
	"jpg":  "image/jpeg",
	"jpeg": "image/jpeg",
	"jfif": "image/jpeg",
	"png":  "image/png",
	"apng": "image/apng",
	"gif":  "image/gif",
	"webp": "image/webp",
	"avif": "image/avif",
	"jxl":  "image/jxl",
	"heic": "image/heic",
	"heif": "image/heif",
	"bmp":  "image/bmp",
	"tif":  "image/tiff",
	"tiff": "image/tiff",
	"ico":  "image/x-icon",
	"cur":  "image/x-icon",
	"ktx2": "image/ktx2",
	"gltf": "model/gltf+json",
	"glb":  "model/gltf-binary",
	"usdz": "model/vnd.usdz+zip",

	"woff":  "font/woff",
	"woff2": "font/woff2",
	"ttf":   "font/ttf",
	"otf":   "font/otf",
	"ttc":   "font/collection",
	"eot":   "application/vnd.ms-fontobject",

	"m3u8": "application/vnd.apple.mpegurl",
	"mpd":  "application/dash+xml",
	"xspf": "application/xspf+xml",
	"ttml": "application/ttml+xml",
	"srt":  "application/x-subrip",
	"mp4":  "video/mp4",
	"m4v":  "video/mp4",
	"cmfv": "video/mp4",
	"m4s":  "video/iso.segment",
	"ts":   "video/mp2t",
	"m2ts": "video/mp2t",
	"webm": "video/webm",
	"mov":  "video/quicktime",
	"ogv":  "video/ogg",
	"mpeg": "video/mpeg",
	"mpg":  "video/mpeg",
	"3gp":  "video/3gpp",
	"3gpp": "video/3gpp",
	"mkv":  "video/x-matroska",
	"avi":  "video/x-msvideo",
	"flv":  "video/x-flv",
	"wmv":  "video/x-ms-wmv",
	"asf":  "video/x-ms-asf",
	"asx":  "video/x-ms-asf",
	"mp3":  "audio/mpeg",
	"m4a":  "audio/mp4",
	"cmfa": "audio/mp4",
	"aac":  "audio/aac",
	"ogg":  "audio/ogg",
	"oga":  "audio/ogg",
	"opus": "audio/ogg",
	"weba": "audio/webm",
	"flac": "audio/flac",
	"wav":  "audio/wav",
	"mid":  "audio/midi",
	"midi": "audio/midi",
	"kar":  "audio/midi",
	"m3u":  "audio/x-mpegurl",
}

// Headers in a Record's Meta that are not simply passed on.
const (
	MetaCacheControl = "cache-control"
	MetaHSTS         = "strict-transport-security"
)
