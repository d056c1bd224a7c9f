# Releases, and what the SDK links

**The problem.** There was nothing to install, another module could use the SDK only by an undocumented `replace`, and `go list -deps ./client` showed Sentry.

**Sentry came through Pebble.** The SDK wrote its few files through package `disk`, whose `FS` is Pebble's `vfs.FS`, whose errors link Sentry's client. Giving `disk` an interface of its own would have
touched about 200 uses and needed an adapter for the index. The files that people read never went through that interface anyway, so they moved to package `plain`. Only the making of folders is shared,
over an interface of five methods. `TestTheSDKLinksNoDatabaseAndNoTelemetry` holds the result.

**A script and `dpkg-deb`, and not nfpm.** nfpm would also work outside Debian, but its `go.mod` has 90 lines, and only one format is wanted. It was not tried. One package holds both programs,
because a second would save a controller only 40 MB of disk, and the archive for 32-bit ARM has the agent alone.

**The package restarts nothing.** Debian's habit is to restart a service on an upgrade. Operators whose machines upgrade in the same night would then take more than a third of the dealers down together.

**Licences come from the linker's own list** of modules, and a module without one stops the release.

**What has been tried.** `make test-dist` builds for the machine's own architecture, unpacks the Debian package, trades with it, and reads the trade with the installed TypeScript package. Beside that it follows
the guide from a clone. That took 42 s on eight busy cores. Once, outside the tests, the release was built for all three architectures, both ARM agents ran the examples under QEMU, and `dpkg --root` installed and
removed the package in an empty folder. No unit has run under a real systemd, and `sealed` for arm64 has only been built.
