package object

import (
	"cmp"
	"slices"
	"strings"
)

// Every box keeps every bucket's powers in memory, and a read is compared with each writable prefix.
const (
	maxWritable   = 16
	maxAllowFetch = 32
	// MaxOnceWritable bounds a Bucket's OnceWritable.
	MaxOnceWritable = 64
	// MaxSecrets is for one bucket. MaxSecretBytes holds a private key and its certificates.
	MaxSecrets         = 32
	MaxSecretBytes     = 16 << 10
	maxSecretNameBytes = 128
)

// Powers are what a bucket's services may do besides read it. A nil *Powers has none. They are replaced, never modified.
type Powers struct {
	// Writable are prefixes of keys, and AllowFetch are URLs.
	Writable   []string `cbor:"1,keyasint,omitempty"`
	AllowFetch []string `cbor:"2,keyasint,omitempty"`
	// Secrets are in order of name.
	Secrets []Secret `cbor:"3,keyasint,omitempty"`
}

// A Secret is a value that only trusted boxes can unseal.
type Secret struct {
	Name   string `cbor:"1,keyasint"`
	Sealed []byte `cbor:"2,keyasint,omitempty"`
}

// MayWrite reports whether any key is writable.
func (p *Powers) MayWrite() bool { return p != nil && len(p.Writable) > 0 }

// MayFetch reports whether any URL is allowed.
func (p *Powers) MayFetch() bool { return p != nil && len(p.AllowFetch) > 0 }

// IsWritable reports whether a key is under a writable prefix.
func (p *Powers) IsWritable(key string) bool {
	return p != nil && isUnder(key, p.Writable)
}

func isUnder(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// CheckReleaseKey refuses a release's key if it is writable, or each deploy and rollback would undo what services had written there.
func (p *Powers) CheckReleaseKey(key string) error {
	if !p.IsWritable(key) {
		return nil
	}
	return Refuse(Conflict, "the release has %s, which is under a writable prefix and would replace what services write, so nothing changed; "+
		"deploy the folder without it, and give it a value with: tidewater put", key)
}

// CheckRelease is CheckReleaseKey for each of some files.
func (p *Powers) CheckRelease(files []Record) (err error) {
	for i := 0; i < len(files) && err == nil; i++ {
		err = p.CheckReleaseKey(files[i].Name.Key())
	}
	return err
}

// LeadsToWritable reports whether a folder, which is "" or ends in a slash, is a writable prefix or has one in it. Such a folder always exists.
func (p *Powers) LeadsToWritable(folder string) bool {
	return p != nil && slices.ContainsFunc(p.Writable, func(prefix string) bool { return strings.HasPrefix(prefix, folder) })
}

// IsPrivate reports whether one of the bucket's names is read only with a token or a signature.
// "BUCKET/" stands for a listing of them all, and so is private if any is. So is a name that the bucket's origin may take for a private one.
func (b *Bucket) IsPrivate(name Name) bool {
	if b.Private || !b.HasPrivate() {
		return b.Private
	}
	if name.Key() == "" || b.Powers.IsWritable(name.Key()) || isUnder(name.Key(), b.OnceWritable) {
		return true
	}
	mayHaveFetched := b.Origin != "" || b.QueriesSince != 0
	return mayHaveFetched && mayBeUnder(b.Canonical(name).Key(), b.privatePrefixes())
}

func (b *Bucket) privatePrefixes() []string {
	return slices.Concat(b.OnceWritable, cmp.Or(b.Powers, &Powers{}).Writable)
}

// HasPrivate reports whether any of its names is.
func (b *Bucket) HasPrivate() bool {
	return b.Private || b.Powers.MayWrite() || len(b.OnceWritable) > 0
}

// onceWritableAfter keeps a prefix private when a change leaves it out, as is easily done in adding another.
// Only a change that makes the bucket public, and names no writable prefixes, opens those.
func (b *Bucket) onceWritableAfter(c BucketChange) (prefixes []string) {
	if c.Writable == nil && c.Private != nil && !*c.Private {
		return nil
	}
	if c.Writable == nil {
		return b.OnceWritable
	}
	for _, prefix := range sortedSet(b.privatePrefixes()) {
		if !slices.Contains(*c.Writable, prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// ChangesPowers reports whether a change names any of a bucket's Powers.
func (c BucketChange) ChangesPowers() bool {
	return c.Writable != nil || c.AllowFetch != nil || c.Secret != nil
}

func (p *Powers) with(c BucketChange) *Powers {
	if !c.ChangesPowers() {
		return p
	}
	next := *cmp.Or(p, &Powers{})
	if c.Writable != nil {
		next.Writable = sortedSet(*c.Writable)
	}
	if c.AllowFetch != nil {
		next.AllowFetch = sortedSet(*c.AllowFetch)
	}
	if c.Secret != nil {
		next.Secrets = slices.DeleteFunc(slices.Clone(next.Secrets), func(s Secret) bool { return s.Name == c.Secret.Name })
		if len(c.Secret.Sealed) > 0 {
			next.Secrets = append(next.Secrets, *c.Secret)
		}
		slices.SortFunc(next.Secrets, func(a, b Secret) int { return cmp.Compare(a.Name, b.Name) })
	}
	if len(next.Writable)+len(next.AllowFetch)+len(next.Secrets) == 0 {
		return nil
	}
	return &next
}

// sortedSet leaves out the empty string, which is how a flag says "none".
func sortedSet(list []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(list))), func(s string) bool { return s == "" })
}

func (c BucketChange) checkPowers(bucket string) error {
	p := cmp.Or((*Powers)(nil).with(c), &Powers{})
	if len(p.Writable) > maxWritable || len(p.AllowFetch) > maxAllowFetch {
		return Refuse(Malformed, "a bucket may have at most %d writable prefixes, and %d URLs to fetch from", maxWritable, maxAllowFetch)
	}
	for _, prefix := range p.Writable {
		_, err := ParseName(bucket + "/" + prefix)
		if err != nil || strings.Contains("/"+prefix, "//") {
			return Refuse(Malformed, "a writable prefix is the start of some keys, such as votes/, and %.60q is not", prefix)
		}
	}
	for _, url := range p.AllowFetch {
		if !isOrigin(url) {
			return Refuse(Malformed, "a URL to fetch from looks like https://host/path, with no password, query or fragment")
		}
	}
	if c.Secret != nil {
		return CheckSecretName(c.Secret.Name)
	}
	return nil
}

// CheckSecretName refuses what could not be a plain file's name in /secrets.
func CheckSecretName(name string) error {
	const allowed = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-"
	if name == "" || name[0] == '.' || len(name) > maxSecretNameBytes || strings.Trim(name, allowed) != "" {
		return Refuse(Malformed, "a secret's name has 1 to %d letters, digits, '-', '_' and '.', and does not begin with a dot", maxSecretNameBytes)
	}
	return nil
}
