# Every target installs whatever it needs first.

PREFIX ?= /usr/local
export PATH := $(PATH):$(HOME)/.cargo/bin

CARGO_FLAGS := --workspace --release --locked
# A lab test runs dozens of processes: one test a core at most, and few enough to fit in memory.
TEST_THREADS ?= $(shell cores=$$(nproc); echo $$((cores < 8 ? cores : 8)))
SCHEDULES ?= 200
FIRST_SEED ?= 0
CHAOS := target/release/gridspan-faults --side-by-side $(TEST_THREADS)
PLANTED := --features gridspan/planted,gridspan-openmpi/planted,gridspan-system-tests/planted

.PHONY: build docs demo flow migrations check test known-bugs earlier-releases apps chaos chaos-ranks audit fuzz ratios schemas install release
# The targets share one package manager and one build folder.
.NOTPARALLEL:

build:
	@scripts/install-packages build
	cargo build $(CARGO_FLAGS)

docs: build
	@scripts/install-packages docs
	@scripts/docs/build

demo: build
	@scripts/install-packages demo
	@scripts/demo

flow: build
	@scripts/install-packages demo
	@scripts/flow

migrations: build
	@scripts/install-packages demo test
	@scripts/two-migrations

.PHONY: inversion inversion-against-dask
inversion: release
	@scripts/install-packages demo
	@scripts/inversion

inversion-against-dask: release
	@scripts/install-packages demo
	@scripts/inversion --against-dask

# What needs no lab.
check:
	@scripts/install-packages build test
	TEST_THREADS=$(TEST_THREADS) scripts/test --quick

test:
	@scripts/install-packages build demo test docs release
	TEST_THREADS=$(TEST_THREADS) scripts/test

# The scripts that are expected to fail, one for each open bug. They need root.
known-bugs: build release
	@scripts/install-packages demo test
	testing/known-bugs/run

# Builds each earlier release, and shows that its client is refused and its replica leaves today's disk alone.
earlier-releases: build
	@scripts/install-packages demo test
	cargo test $(CARGO_FLAGS) --test operator -- --ignored earlier_releases

# Debian's OpenFOAM, Quantum ESPRESSO, GROMACS and HDF5 on six sites, against one machine.
apps: build
	@scripts/install-packages demo test apps
	cargo test $(CARGO_FLAGS) --test folder -- --ignored --show-output --test-threads $$((($(TEST_THREADS) + 3) / 4))

chaos: build chaos-ranks
	@scripts/install-packages demo
	$(CHAOS) scenarios
	$(CHAOS) random $(SCHEDULES) --first-seed $(FIRST_SEED)
	$(CHAOS) same-bits workloads/leader-death.toml --shrink 100 --thin 20
	$(CHAOS) same-bits workloads/bad-night.toml --shrink 100 --thin 20

# The planted build takes the real one's place, so the real one is built again whatever happens.
chaos-ranks: build
	@scripts/install-packages demo test
	cargo test $(CARGO_FLAGS) --test ranks -- --ignored --nocapture --test-threads 1
	cargo build $(CARGO_FLAGS) $(PLANTED) && \
	    cargo test $(CARGO_FLAGS) $(PLANTED) --test ranks --test chaos planted -- --show-output; \
	    outcome=$$?; cargo build $(CARGO_FLAGS) && exit $$outcome

# The black-box audit. PARTS names some of the files in testing/audit/parts; by default all run.
audit: build release
	@scripts/install-packages demo test audit
	rm -rf target/audit
	testing/audit/lab target/audit $(PARTS)

fuzz:
	@scripts/install-packages build test
	scripts/fuzz

# Records the simulated ratios that the tests hold each workload to.
ratios:
	cargo run --release --locked -p gridspan-simulator -- ratios --record

# Records this release's messages and files, once, as it is released.
schemas:
	GRIDSPAN_RECORD_SCHEMAS=1 cargo test $(CARGO_FLAGS) --lib schema_is_compatible
	cargo test $(CARGO_FLAGS) --test coverage

install: build
	scripts/install-files target/release '$(PREFIX)' '$(DESTDIR)'

# A wheel and a tarball, in target/dist.
release:
	@scripts/install-packages build release
	scripts/release
