//go:build linux

package main

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/goccy/go-yaml"

	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

const manifests = "../../deploy/kubernetes"

func TestManifestsUseRealFlags(t *testing.T) {
	type container struct {
		Name string
		Args []string
	}
	checked := 0
	for _, file := range must(filepath.Glob(manifests + "/*.yaml")) {
		decoder := yaml.NewDecoder(bytes.NewReader(must(os.ReadFile(file))))
		for {
			var object struct {
				Spec struct {
					Template struct {
						Spec struct {
							Containers []container
							Sidecars   []container `yaml:"initContainers"`
						}
					}
				}
			}
			if err := decoder.Decode(&object); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				t.Fatalf("%s: %v", file, err)
			}
			for _, c := range append(object.Spec.Template.Spec.Containers, object.Spec.Template.Spec.Sidecars...) {
				if c.Name != "ebb" {
					continue
				}
				checked++
				if _, err := kong.Must(new(commands)).Parse(c.Args); err != nil {
					t.Errorf("%s: %v", file, err)
				}
			}
		}
	}
	if checked != 6 {
		t.Errorf("found %d containers, want the three roles, the bootstrap, the proxy and the front", checked)
	}
}

func TestKubernetesAcceptsTheManifests(t *testing.T) {
	t.Parallel()
	etcd, apiServer, kubectl := needProgram(t, "etcd"), needProgram(t, "kube-apiserver"), needProgram(t, "kubectl")
	store, peer, api := "http://"+freeAddr(), "http://"+freeAddr(), freeAddr()
	spawn(t, nil, etcd, "--data-dir", t.TempDir(), "--listen-client-urls", store, "--advertise-client-urls", store,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)
	certs := catest.New(t)().CertDir
	cert, key := filepath.Join(certs, transport.CertFile), filepath.Join(certs, transport.KeyFile)
	host, port, _ := net.SplitHostPort(api)
	spawn(t, nil, apiServer, "--etcd-servers", store, "--bind-address", host, "--advertise-address", host, "--secure-port", port,
		"--endpoint-reconciler-type", "none", "--service-cluster-ip-range", "10.0.0.0/24", "--tls-cert-file", cert, "--tls-private-key-file", key,
		"--service-account-issuer", "https://"+api, "--service-account-key-file", cert, "--service-account-signing-key-file", key,
		"--token-auth-file", writeFile(t, "tokens.csv", "test,test,1\n"))

	// An empty kubeconfig, so that the developer's own clusters are out of reach.
	flags := []string{"--kubeconfig", writeFile(t, "kubeconfig", ""), "--cache-dir", t.TempDir(), "--server", "https://" + api,
		"--token", "test", "--certificate-authority", filepath.Join(certs, transport.CAFile), "--warnings-as-errors"}
	run := func(args ...string) (string, bool) {
		p := spawn(t, nil, kubectl, append(args, flags...)...)
		ok := p.wait() == 0
		return p.stdout.String() + p.stderr.String(), ok
	}
	eventually(t, "the API server", func() bool { _, ok := run("get", "--raw", "/readyz"); return ok })
	for _, args := range [][]string{{"-k", manifests}, {"-k", manifests}, {"-f", manifests + "/model-example.yaml"}, {"-f", manifests + "/front-example.yaml"}} {
		if said, ok := run(append([]string{"apply", "--validate=strict"}, args...)...); !ok {
			t.Fatalf("kubectl apply %v:\n%s", args, said)
		}
	}
	if said, _ := run("get", "statefulsets,poddisruptionbudgets,jobs,deployments", "-n", "ebb", "-o", "name"); len(strings.Fields(said)) != 9 {
		t.Errorf("the server holds:\n%s", said)
	}
}
