JOB_COUNT ?= $(shell nproc)
GATE_SEED ?= $(shell date +%s)

.PHONY: build configure demo package check test test-tools lint unit-test system-test web-test \
        portability-test sanitizer-test gate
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

package: build
	cpack --config build/release/CPackConfig.cmake

# What to run before a commit.
check: test-tools
	ctest --preset release -j $(JOB_COUNT) --exclude-regex 'Slow|^simulator[.]'
	scripts/lint.sh HEAD

test: unit-test system-test web-test portability-test lint sanitizer-test

test-tools: build
	scripts/install_packages.sh scripts/packages-test.txt

lint: test-tools
	scripts/lint.sh

unit-test: test-tools
	ctest --preset release -j $(JOB_COUNT)

system-test: test-tools
	/usr/bin/python3 -m pytest -rs tests/system

web-test: test-tools
	npm --prefix web test

portability-test: test-tools
	scripts/check_portability.sh

sanitizer-test: test-tools
	scripts/run_sanitizers.sh asan
	scripts/run_sanitizers.sh tsan

# About four CPU-hours; unit-test runs a part of it. See docs/simulator.md.
gate: build
	build/release/bin/voxcast simulate-gate scenarios/regression scenarios/links scenarios/marginal \
	  tests/promises/scenarios --seed $(GATE_SEED) --generated-count 1000 --file-seeds \
	  --baseline scenarios/gate_baseline.json --output build/gate.json --threads $(JOB_COUNT)
