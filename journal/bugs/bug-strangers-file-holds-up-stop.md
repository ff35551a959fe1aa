# Another user's files ended a proxy's extra work

- **Found by:** a tester, which is a model.
- **How it showed:** Four empty files in `/dev/shm` took a proxy's slots, and made `ebb stop --wait` fail.
- **Cause:** Any file with the right name counted as a predecessor's mark.
- **Fix:** A mark must be a regular file of the proxy's own user. The names stay, so marks of 0.4 are still read. A private folder was rejected, since a stranger could take its name first.
- **Tests:** `TestOnlyTheUsersOwnFilesAreMarks` in `internal/host/proxy`.
