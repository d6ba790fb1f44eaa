package nodedir

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

const (
	archiveCredentialsFileName      = "archive-store.toml"
	archiveCredentialsFormatVersion = 1
	// defaultLocalHistoryMiB gives volumes of the largest size, which is half of it.
	defaultLocalHistoryMiB = 64 << 10
	defaultArchiveCacheMiB = 64
)

// ArchiveStoreConfig names the S3-compatible bucket to which an archive host moves its old history.
type ArchiveStoreConfig struct {
	Endpoint        string `toml:"endpoint"`
	Bucket          string `toml:"bucket"`
	Region          string `toml:"region,omitempty"`
	LocalHistoryMiB *int   `toml:"local_history_mib,omitempty"`
	CacheMiB        *int   `toml:"cache_mib,omitempty"`
}

// GetRegion returns the region that requests are signed for.
func (c *ArchiveStoreConfig) GetRegion() string { return cmp.Or(c.Region, "us-east-1") }

func (c *ArchiveStoreConfig) getLocalHistoryMiB() int {
	return *cmp.Or(c.LocalHistoryMiB, new(defaultLocalHistoryMiB))
}

func (c *ArchiveStoreConfig) getCacheMiB() int {
	return *cmp.Or(c.CacheMiB, new(defaultArchiveCacheMiB))
}

// GetLocalHistoryBytes returns the size of a runtime's movable history from which its older half moves.
func (c *ArchiveStoreConfig) GetLocalHistoryBytes() uint64 {
	return uint64(c.getLocalHistoryMiB()) << 20
}

// GetCacheBytes returns the size of the cache that all runtimes share.
func (c *ArchiveStoreConfig) GetCacheBytes() int { return c.getCacheMiB() << 20 }

func (c *ArchiveStoreConfig) validate() error {
	if c == nil {
		return nil
	}
	endpoint, err := url.Parse(c.Endpoint)
	if err != nil || endpoint.Host == "" || c.Endpoint != "https://"+endpoint.Host && c.Endpoint != "http://"+endpoint.Host {
		// The value is omitted, since it may hold a password.
		return errors.New("compute.archive_store.endpoint must be https://host[:port] or http://host[:port], without credentials or a path")
	}
	if !regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`).MatchString(c.Bucket) {
		return fmt.Errorf("compute.archive_store.bucket=%q, expected 3 to 63 lowercase letters, digits, dots and hyphens", c.Bucket)
	}
	return cmp.Or(
		protocol.CheckBounds("compute.archive_store.local_history_mib", c.getLocalHistoryMiB(), 0, maxReceiptRetentionMiB),
		protocol.CheckBounds("compute.archive_store.cache_mib", c.getCacheMiB(), 1, maxCacheMiB),
	)
}

// ArchiveCredentials is the content of keys/archive-store.toml.
type ArchiveCredentials struct {
	configfile.Header
	AccessKeyID     string `toml:"access_key_id"`
	SecretAccessKey string `toml:"secret_access_key"`
}

// ReadArchiveCredentials fails unless both are set.
func (d *Directory) ReadArchiveCredentials() (credentials ArchiveCredentials, _ error) {
	path := filepath.Join(d.Path, keysDirectoryName, archiveCredentialsFileName)
	if err := configfile.ReadTOML(path, archiveCredentialsFormatVersion, &credentials); err != nil {
		return credentials, fmt.Errorf("credentials of compute.archive_store: %w", err)
	}
	if credentials.AccessKeyID == "" || credentials.SecretAccessKey == "" {
		return credentials, fmt.Errorf("%s: access_key_id and secret_access_key must be set", path)
	}
	return credentials, nil
}

// GetArchivePrefix returns the start of the names of a runtime's objects, so that nodes can share a bucket.
func (d *Directory) GetArchivePrefix(runtime string) string {
	return fmt.Sprintf("%s/%s/%s/", d.Genesis.GetChainId(), d.Config.Name, runtime)
}
