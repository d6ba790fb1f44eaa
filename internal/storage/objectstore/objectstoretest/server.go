package objectstoretest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
)

const (
	// The servers' ports lie below the ephemeral ones.
	firstPort, portCount = 28000, 1000
	startTimeout         = 2 * time.Minute
)

// Server is a SeaweedFS on loopback with one bucket.
type Server struct {
	Config objectstore.S3Config
	// Process may get SIGSTOP and SIGCONT.
	Process *os.Process

	t      testing.TB
	client *minio.Client
}

// reservePorts returns count free ports. A listener on a further one keeps other tests from them.
func reservePorts(t testing.TB, count int) (first int) {
	for range portCount {
		first = firstPort + rand.N(portCount/(count+1))*(count+1)
		var listeners []net.Listener
		for port := first; port <= first+count; port++ {
			if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
				listeners = append(listeners, listener)
			}
		}
		for index, listener := range listeners {
			if index == count {
				t.Cleanup(func() { assert.NoError(t, listener.Close()) })
				return first
			}
			require.NoError(t, listener.Close())
		}
	}
	require.FailNow(t, "no free ports")
	return 0
}

// StartServer needs weed on PATH. The server ends with the test.
func StartServer(t testing.TB) *Server {
	directory := t.TempDir()
	s := &Server{t: t, Config: objectstore.S3Config{
		Bucket: "history", Region: "us-east-1", AccessKeyID: "test-access-key", SecretAccessKey: "test-secret-key",
	}}
	identitiesPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(identitiesPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
		s.Config.AccessKeyID, s.Config.SecretAccessKey), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir", directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0", "-master.electionTimeout=1s",
		"-s3", "-s3.config", identitiesPath, "-s3.port.iceberg=0",
		"-filer.localSocket", filepath.Join(directory, "filer"), "-s3.localSocket", filepath.Join(directory, "s3"),
	}
	services := []string{"s3", "master", "volume", "filer"}
	port := reservePorts(t, 2*len(services))
	for index, service := range services {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*index+1))
	}
	logPath := filepath.Join(directory, "log")
	log, err := os.Create(logPath)
	require.NoError(t, err)
	command := exec.Command("weed", arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, log, log
	require.NoError(t, command.Start())
	require.NoError(t, log.Close())
	s.Process = command.Process
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Kill())
		assert.ErrorContains(t, command.Wait(), "killed")
		for index, service := range services {
			assert.NoError(t, os.RemoveAll(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port+2*index+1)))
		}
		if output, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("end of the log of weed:\n%s", output[max(0, len(output)-2000):])
		}
	})

	s.Config.Endpoint = fmt.Sprint("http://127.0.0.1:", port)
	s.client, err = minio.New(strings.TrimPrefix(s.Config.Endpoint, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(s.Config.AccessKeyID, s.Config.SecretAccessKey, ""), Region: s.Config.Region, MaxRetries: 1,
	})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		// A repetition finds the bucket, and the write shows whether it exists.
		_ = s.client.MakeBucket(t.Context(), s.Config.Bucket, minio.MakeBucketOptions{})
		_, err := s.client.PutObject(t.Context(), s.Config.Bucket, "ready", bytes.NewReader(make([]byte, 1<<16)), 1<<16, minio.PutObjectOptions{})
		assert.NoError(collect, err)
	}, startTimeout, 100*time.Millisecond)
	s.SetObject("ready", nil)
	return s
}

// CopyObjects returns the content of each object that is not deleted meanwhile.
func (s *Server) CopyObjects() map[string][]byte {
	objects := map[string][]byte{}
	for listed := range s.client.ListObjectsIter(s.t.Context(), s.Config.Bucket, minio.ListObjectsOptions{Recursive: true}) {
		require.NoError(s.t, listed.Err)
		object, err := s.client.GetObject(s.t.Context(), s.Config.Bucket, listed.Key, minio.GetObjectOptions{})
		require.NoError(s.t, err)
		if content, err := io.ReadAll(object); err == nil {
			objects[listed.Key] = content
		} else {
			_, err := s.client.StatObject(s.t.Context(), s.Config.Bucket, listed.Key, minio.StatObjectOptions{})
			require.Equal(s.t, minio.NoSuchKey, minio.ToErrorResponse(err).Code)
		}
		require.NoError(s.t, object.Close())
	}
	return objects
}

// SetObject deletes the object if content is nil.
func (s *Server) SetObject(name string, content []byte) {
	if content == nil {
		require.NoError(s.t, s.client.RemoveObject(s.t.Context(), s.Config.Bucket, name, minio.RemoveObjectOptions{}))
		return
	}
	_, err := s.client.PutObject(s.t.Context(), s.Config.Bucket, name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	require.NoError(s.t, err)
}
