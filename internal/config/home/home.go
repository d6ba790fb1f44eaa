package home

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/maren-ledger/maren/internal/config/configfile"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// EnvironmentVariable names the variable that selects the home.
const EnvironmentVariable = "MAREN_HOME"

const seedFileName = "home.key"

// Home is the content of a home directory. It is immutable.
type Home struct {
	Keyring
	Path    string
	Genesis *pb.Genesis
}

// ResolvePath returns the absolute form of path, or if path is empty of $MAREN_HOME or ~/.maren.
func ResolvePath(path string) (string, error) {
	if path == "" {
		path = os.Getenv(EnvironmentVariable)
	}
	if path == "" {
		userHome, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("set --home or %s: %w", EnvironmentVariable, err)
		}
		path = filepath.Join(userHome, ".maren")
	}
	return configfile.GetAbsolutePath(path)
}

// Create writes a new home, without a genesis file if genesis is nil.
// It never replaces the seed of an existing one.
func Create(path string, genesis *pb.Genesis, keyring Keyring) error {
	seedPath := filepath.Join(path, seedFileName)
	if _, err := os.Stat(seedPath); err == nil {
		return fmt.Errorf("create home: %s already exists", seedPath)
	}
	if err := configfile.CreateDirectory(path); err != nil {
		return err
	}
	if err := configfile.WriteSeed(seedPath, keyring.seed); err != nil || genesis == nil {
		return err
	}
	return configfile.WriteGenesis(filepath.Join(path, configfile.GenesisFileName), genesis)
}

// Open reads the home at path.
func Open(path string) (*Home, error) {
	genesis, err := ReadGenesis(path)
	if err != nil {
		return nil, err
	}
	seed, err := configfile.ReadSeed(filepath.Join(path, seedFileName))
	if err != nil {
		return nil, err
	}
	return &Home{Keyring: Keyring{seed}, Path: path, Genesis: genesis}, nil
}

// ReadGenesis reads only the public part of the home at path.
func ReadGenesis(path string) (*pb.Genesis, error) {
	genesis, err := configfile.ReadGenesis(filepath.Join(path, configfile.GenesisFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("home=%s has no %s: copy the network's file there, run \"maren devnet up\", or select another home with --home or %s",
			path, configfile.GenesisFileName, EnvironmentVariable)
	}
	return genesis, err
}

// GetSubmissionIndexPath returns the directory in which "maren submit" lists the files that it has sent.
func (h *Home) GetSubmissionIndexPath() string { return filepath.Join(h.Path, "submissions-v1") }

// Keyring derives keys from one secret seed.
type Keyring struct {
	seed configfile.Seed
}

// GenerateKeyring returns a Keyring with a random seed.
func GenerateKeyring() Keyring { return Keyring{configfile.GenerateSeed()} }

// GetAccountKey returns the key of the named account. Every name has one.
func (k Keyring) GetAccountKey(name string) *protocol.PrivateKey {
	return k.deriveKey("account/" + name)
}

// GetDefaultAccountKey returns the key of the admin of a devnet's runtimes. No account name yields it.
func (k Keyring) GetDefaultAccountKey() *protocol.PrivateKey { return k.deriveKey("development") }

// GetOperatorKey returns the key of a devnet's operator.
func (k Keyring) GetOperatorKey(name string) *protocol.PrivateKey {
	return k.deriveKey("operator/" + name)
}

func (k Keyring) deriveKey(label string) *protocol.PrivateKey {
	mac := hmac.New(sha256.New, k.seed[:])
	mac.Write([]byte("maren/v1/home/" + label))
	return protocol.NewPrivateKey(configfile.Seed(mac.Sum(nil)))
}
