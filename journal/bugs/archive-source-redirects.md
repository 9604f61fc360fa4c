# An archive followed the redirects of its source

**Found by** an independent tester who followed leads from the code (a model).

**Symptom.** An untrusted source could make the archive send requests to any URL.

**Cause.** The archive used `http.DefaultClient`.

**Fix.** A redirect is an error that names the setting. `storage.archive_sources` must hold final URLs.

**Test.** `TestArchiveFollowsNoRedirectOfItsSource`.
