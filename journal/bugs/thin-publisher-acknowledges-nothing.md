# thin-publisher-acknowledges-nothing: all uploads shared the link until none ended in time

**Found by** the list of known issues.

**Showed.** At four times what its link carried, a box acknowledged 1 publish where 17 fit.

**Cause.** Uploads were admitted by count and memory.

**Fix.** A box has about 5 s of what its link has lately carried under way. Other uploads wait for up to 20 s, or get 503.

**Test.** `TestAPublisherThatIsSentMoreThanItsLinkCarriesSavesWhatItCanAndRefusesTheRest` and `TestAnOverloadedPublisherRefusesLargeUploadsBeforeSmallOnes`, in `internal/custody/publish`.

**Cost.** A lock for each call of a publish. After a quiet time only 16 MiB sets out at once.
