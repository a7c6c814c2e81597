# Building and testing need only Go and make.

GO        ?= go
# TESTFLAGS=-race finds data races, such as journal/bugs/975-a-late-reply-races-with-a-backward-fetch.md.
# It is off since it needs cgo and slows the tests. CI turns it on; do so too after changing concurrent code.
TESTFLAGS ?=
DIR       ?= playground
PORT      ?= 7400
CORES     ?= $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# CometBFT links gRPC, whose tracing page stops the linker from dropping unused methods. Without it the node is 20 MB smaller.
# A plain `go build` lacks the tag, since Go has no default tags. Always give it: 59.4 MB against 79.6 (journal/binary-size.md).
TAGS = -tags grpcnotrace

.PHONY: help wasm build install dist run test test-long sim stories model bench fuzz check-outside mutate lint clean

.DEFAULT_GOAL := build

## help: list these targets
help:
	@sed -n 's/^## //p' Makefile

# The wallet is embedded in tallyline-node, so it is compiled first.
wasm:
	$(GO) generate ./web

## build: put tallyline, tallyline-node, and tallyline-lab with its worker, in bin/
build: wasm
	CGO_ENABLED=0 $(GO) build $(TAGS) -o bin/ ./cmd/...

## install: put those programs, with the wallet inside the node, in PREFIX/bin
PREFIX ?= /usr/local
install: build
	install -d '$(DESTDIR)$(PREFIX)/bin'
	install bin/tallyline bin/tallyline-node bin/tallyline-lab bin/tallyline-lab-worker '$(DESTDIR)$(PREFIX)/bin'

## dist: the release's archives for Linux and macOS, on amd64 and arm64, and their checksums, in dist/
VERSION = 5.0.0
dist:
	$(GO) run ./tools/dist $(TAGS) -version $(VERSION) -commit '$(COMMIT)'

## run: start a seven-node committee with demo accounts; Ctrl-C stops it
run: build
	bin/tallyline-node up --dir $(DIR) --port $(PORT)

## test: run all but the long tests; add the race detector with TESTFLAGS=-race
## test-long: run the others, whose names begin with TestLong_: long fault runs, the simulation, most browser tests
test:      WHICH = -skip '^TestLong_'
test-long: WHICH = -run '^TestLong_'

# Several packages start whole committees, from the commands in bin/. So one is tested for every
# eight cores, the longest first, and Go's cache of results, which cannot see those commands, is not used.
# The tests are compiled as the commands were, so that no package is compiled twice; only the race
# detector needs cgo. Vetting is left to lint. Go's timeout is for a whole package, and the longest takes 20 minutes under the detector.
GOTEST = TALLYLINE_TEST_BIN='$(CURDIR)/bin' CGO_ENABLED=$(if $(findstring -race,$(TESTFLAGS)),1,0) $(GO) test $(TAGS) -vet=off -count=1 -timeout 60m
LONGEST = ./web ./internal/node ./e2e ./cmd/tallyline-lab ./lab/sim ./internal/consensus ./internal/ledger ./client

test test-long: build
	$(GOTEST) -p $$(($(CORES) < 16 ? 2 : $(CORES) / 8)) $(WHICH) $(TESTFLAGS) $(LONGEST) ./...
	@{ command -v chromium || command -v chromium-browser || command -v google-chrome; } >/dev/null || echo "Chromium is not installed, so the browser tests were skipped."
	@test -d web/node_modules/axe-core || echo "axe is not installed, so the screens were not checked with it. Run npm ci in web/."

## sim: simulate SEEDS committees under faults, from seed FIRST, JOBS at a time; logs of failures go in dist/sim
FIRST ?= 1
SEEDS ?= 10000
JOBS  ?= $(CORES)
sim:
	mkdir -p dist/sim
	cd lab/sim && $(GO) test -v -timeout 0 -first $(FIRST) -seeds $(SEEDS) -jobs $(JOBS) -logs $(CURDIR)/dist/sim

## model: check the models of the protocols with Spin, and that each fails with a rule left out
model:
	model/run

## bench: reproduce the one-machine figures in dist/bench; BENCH='burst-60s crowd' picks some
bench: build
	bench/run.sh $(BENCH)

## fuzz: run every fuzzer for FUZZTIME, FUZZJOBS at a time; FUZZ=Receipt picks some by name
FUZZTIME ?= 5m
FUZZJOBS ?= 4
fuzz:
	@grep -rEo --include='*_test.go' '^func Fuzz\w*' . | sed -E 's|/[^/]*:func | |' | grep -E '$(FUZZ)' | \
		xargs -P $(FUZZJOBS) -L 1 tools/fuzz/run '$(GO)' $(FUZZTIME)

## check-outside: hold real committees under faults to checks/PROMISES.md, on the seed SEED or a new one; with -k -j2 and 8 cores, 45 minutes
# Debian's python3-cryptography is for its own Python, which may not be the first on the path.
PYTHON ?= $(firstword $(wildcard /usr/bin/python3) python3)
SEED   := $(or $(SEED),$(shell date +%s))
OUTSIDE = $(addprefix outside-,faults crowds snapshots rebuilt upgrade-1.0.0 upgrade-2.0.0 upgrade-3.0.0 upgrade-4.0.0 business orders losses tills parcels disputes mirror)
.PHONY: outside-builds $(OUTSIDE)
check-outside: $(OUTSIDE)
outside-builds: build
	$(PYTHON) checks/builds.py . bin
$(OUTSIDE): outside-builds
outside-faults:
	$(PYTHON) checks/protocol/run.py bin $(SEED) 900
outside-crowds:
	$(PYTHON) checks/protocol/run.py bin $(SEED) 60 --faults crowds
outside-snapshots:
	$(PYTHON) checks/protocol/run.py bin/snapshots $(SEED) 120 --faults snapshot_kills,snapshot_lies,in_turn,storm,new_committee
outside-mirror:
	$(PYTHON) checks/protocol/run.py bin $(SEED) 12 --disaster mirror_7
outside-orders:
	$(PYTHON) checks/commands/run.py bin $(SEED) 150
outside-upgrade-1.0.0 outside-upgrade-2.0.0 outside-upgrade-3.0.0 outside-upgrade-4.0.0:
	$(PYTHON) checks/commands/upgrade.py bin $(SEED) $(@:outside-upgrade-%=%)
outside-business outside-rebuilt outside-losses outside-tills outside-parcels outside-disputes:
	$(PYTHON) checks/commands/$(@:outside-%=%).py bin $(SEED)

## mutate: plant small bugs and list those that a package's own tests miss; MUTATE=device/pay.go picks folders or files
# The ledger's exhaustive model is left out, for it would add a minute to each bug that is missed.
MUTATE ?= protocol device internal/ledger client
mutate:
	$(GO) run ./tools/mutate -jobs $(JOBS) -skip TestLong_NoOrderOfEventsBreaksAPromise $(MUTATE)

## stories: play STORIES stories of payers, payees and thieves, from the seed FIRST
STORIES ?= 20000
stories:
	$(GO) test ./lab/story -count=1 -timeout 0 -args -first $(FIRST) -seeds $(STORIES)

## lint: check formatting and go.mod, run vet, staticcheck, ESLint and flake8, and check the types of the JavaScript and the Python; it needs npm
lint: web/node_modules/.package-lock.json
	@unformatted=$$("$$($(GO) env GOROOT)/bin/gofmt" -l .) && test -z "$$unformatted" || \
		{ echo "run gofmt -w on: $$unformatted"; exit 1; }
	$(GO) mod tidy -diff
	$(GO) vet ./...
	GOOS=js GOARCH=wasm $(GO) vet ./web/cmd/... ./web/internal/bridge
	$(GO) run honnef.co/go/tools/cmd/staticcheck@v0.8.2 ./...
	cd web && node_modules/.bin/tsc && node_modules/.bin/eslint
	web/node_modules/.bin/tsc -p examples/shop && web/node_modules/.bin/eslint -c web/eslint.config.mjs examples
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy --cache-dir=/dev/null --disallow-untyped-defs bench
	$(PYTHON) -m mypy --cache-dir=/dev/null --disallow-untyped-defs --follow-imports=silent checks/builds.py $(addprefix checks/protocol/,crowd.py proxies.py rooms.py snapshots.py) \
		$(addprefix checks/commands/,books.py business.py carried.py disputed.py disputes.py firm.py parcels.py rebuilt.py service.py upgrade.py)

# TypeScript and ESLint for lint, and axe for the browser tests.
web/node_modules/.package-lock.json: web/package-lock.json
	cd web && npm ci --ignore-scripts --no-audit --no-fund

## clean: remove what was built, and the demo committee's data
clean:
	rm -rf bin dist playground web/built/*.wasm web/built/*.js
