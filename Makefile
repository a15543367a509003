JOB_COUNT ?= $(shell nproc)
GATE_SEED ?= $(shell date +%s)
# ONLY is a regular expression for job names, as in `make system-test ONLY=test_replay`.
RUN_TESTS = scripts/run_tests.py --core-count $(JOB_COUNT) --only '$(value ONLY)'

.PHONY: build configure demo realsense package check test test-packages test-tools lint unit-test system-test \
        web-test portability-test sanitizer-test gate
# The tests that start clusters need the machine to themselves.
.NOTPARALLEL:

build: configure
	cmake --build --preset release -j $(JOB_COUNT)

configure:
	scripts/install_packages.sh scripts/packages-build.txt
	cmake --preset release

demo: configure
	cmake --build --preset release -j $(JOB_COUNT) --target voxcast web_assets
	build/release/bin/voxcast up

# The optional driver for images = "realsense". Debian has no librealsense.
realsense: build/librealsense build

build/librealsense:
	micromamba create --yes --quiet --prefix $(CURDIR)/$@ --channel conda-forge librealsense=2.56.5

package: build
	cpack --config build/release/CPackConfig.cmake

# What to run before a commit.
check: test-tools
	ctest --preset release -j $(JOB_COUNT) --exclude-regex 'Slow|^simulator[.]'
	scripts/lint.sh HEAD

test-packages:
	scripts/install_packages.sh scripts/packages-build.txt scripts/packages-test.txt

test-tools: test-packages build

test: test-packages
	$(RUN_TESTS)

lint: test-packages
	$(RUN_TESTS) lint

unit-test system-test web-test portability-test sanitizer-test: %-test: test-packages
	$(RUN_TESTS) $*

# unit-test runs a part of it. See docs/simulator.md. TCMalloc saves 13 to 22% of the CPU time; the gate
# does not read glibc's heap statistics (journal/parallel-tests.md).
gate: build
	LD_PRELOAD=libtcmalloc_minimal.so.4 \
	  build/release/bin/voxcast simulate-gate scenarios/regression scenarios/links scenarios/marginal \
	  tests/promises/scenarios --seed $(GATE_SEED) --generated-count 1000 --file-seeds \
	  --max-viewer-seconds 25000 \
	  --baseline scenarios/gate_baseline.json --output build/gate.json --threads $(JOB_COUNT)
