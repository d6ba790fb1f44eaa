GOLANGCI_LINT_VERSION := 2.15.0
BUF_VERSION := 1.75.0

# Parameters of `make bench`.
RATE ?= 2000
DURATION ?= 60s
VALIDATORS ?= 4
COMPUTE_NODES ?= 6
COMMITTEE ?= 3+2
RUNTIMES ?= 4
EPOCH ?= 15s
SEED ?= 1

# A tool on PATH is used if it has the pinned version. Otherwise that version is built into bin/.
find_tool = $(if $(findstring $(2),$(shell $(1) --version 2>/dev/null)),$(1),bin/$(1)-$(2)/$(1))
GOLANGCI_LINT := $(call find_tool,golangci-lint,$(GOLANGCI_LINT_VERSION))
BUF := $(call find_tool,buf,$(BUF_VERSION))

.PHONY: build demo test lint generate bench clean

build:
	CGO_ENABLED=0 go build -o bin/maren ./cmd/maren

demo: build
	@bin/maren demo

# The end-to-end tests run alone, because each starts a network, and uncached, because the test
# cache does not track the binary that they build.
test:
	CGO_ENABLED=0 go test $$(go list ./... | grep -v '/e2e$$')

lint: $(filter bin/%,$(GOLANGCI_LINT))
	CGO_ENABLED=0 go vet ./...
	CGO_ENABLED=0 $(GOLANGCI_LINT) run ./...

generate: $(filter bin/%,$(BUF))
	$(BUF) generate

bench: build
	@bin/maren bench --rate $(RATE) --duration $(DURATION) --validators $(VALIDATORS) \
		--compute-nodes $(COMPUTE_NODES) --committee $(COMMITTEE) --runtimes $(RUNTIMES) \
		--epoch $(EPOCH) --seed $(SEED)

clean:
	rm -rf bin

bin/golangci-lint-%/golangci-lint:
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$*

bin/buf-%/buf:
	GOBIN="$(CURDIR)/$(@D)" go install github.com/bufbuild/buf/cmd/buf@v$*
