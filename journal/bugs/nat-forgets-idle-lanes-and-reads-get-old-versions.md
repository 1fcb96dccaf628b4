# nat-forgets-idle-lanes-and-reads-get-old-versions: behind a NAT that forgets idle connections, reads were held and got old versions

**Found by** an independent tester of venues.

**Showed.** After 38 quiet seconds, reads took up to 15 s.

**Cause.** An idle lane was kept for minutes, and chunks went into dead ones while pings passed.

**Fix.** A lane that crosses a NAT is closed after 10 to 15 idle seconds. Keep-alives were set aside: they cost a metered line, and one lost probe would break the whole connection.

**Test.** `TestNoIdleLaneOutlastsANATsMemoryOfIt` in `internal/transport/mesh`.

**Cost.** The first large read after a pause has no lanes.
