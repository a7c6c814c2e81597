Status: open

Found by: a model, by reading.

# 1300: A power cut on an iPhone may lose the newest payment

The wallet shows a receipt once IndexedDB has completed a `strict` transaction. We asked whether that survives a power cut on Apple's devices. All of this was read, and none of it was tried.

- WebKit's `SQLiteIDBBackingStore` answers `strict` with a full SQLite checkpoint after the commit.
- Apple's SQLite syncs with `fsync` or `F_BARRIERFSYNC`, and not with `F_FULLFSYNC`, which alone empties the drive's cache ([a study of macOS 12.4](https://bonsaidb.io/blog/acid-on-apple/)). So the write has left the kernel, but may be only in the drive's cache.

| Option | Why not |
|---|---|
| Also write a file in the origin's private file system, and call `flush()` | WebKit's `flushFile` is a plain `fsync`, which promises no more. |
| Wait before showing the receipt | No time is known to be enough, and every payment would pay for it. |
| Notice the lost record afterwards | The note that would show it goes through the same cache. |

So we know no way for a page to close the gap. The wallet's promise stands, and this is a breach of it. A killed app is not affected. If the newest payment is lost, the next one takes its number, and the committee treats the device as one that has forked its log.

**Test.** None, since it needs an Apple device whose power can be cut.
