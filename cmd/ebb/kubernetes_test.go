//go:build linux

package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/goccy/go-yaml"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/trialca/catest"
	"github.com/lanternfeed/ebb/transport"
)

const manifests = "../../deploy/kubernetes"

func TestManifestsUseRealFlags(t *testing.T) {
	type container struct {
		Name string
		Args []string
	}
	type workload struct {
		Spec struct {
			Template struct {
				Spec struct {
					Containers []container
					Sidecars   []container `yaml:"initContainers"`
				}
			}
			Job *workload `yaml:"jobTemplate"`
		}
	}
	checked := 0
	for _, file := range must(filepath.Glob(manifests + "/*.yaml")) {
		decoder := yaml.NewDecoder(bytes.NewReader(must(os.ReadFile(file))))
		for {
			var object workload
			if err := decoder.Decode(&object); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				t.Fatalf("%s: %v", file, err)
			}
			object = *cmp.Or(object.Spec.Job, &object)
			for _, c := range append(object.Spec.Template.Spec.Containers, object.Spec.Template.Spec.Sidecars...) {
				if c.Name != "ebb" && c.Name != "twin" {
					continue
				}
				checked++
				if _, err := kong.Must(new(commands)).Parse(c.Args); err != nil {
					t.Errorf("%s: %v", file, err)
				}
			}
		}
	}
	if checked != 9 {
		t.Errorf("found %d containers, want the three roles, the bootstrap, the prune, the proxy, the twin, the front and the agent", checked)
	}
}

// kube is a real API server with no nodes.
type kube struct {
	t                      *testing.T
	kubectl, config, cache string
}

func startKube(t *testing.T) kube {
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

	// A kubeconfig of its own, so that the developer's clusters are out of reach.
	k := kube{t, kubectl, writeFile(t, "kubeconfig", fmt.Sprintf(`
current-context: test
contexts: [{name: test, context: {cluster: test, user: test, namespace: ebb}}]
clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}]
users: [{name: test, user: {token: test}}]
`, api, filepath.Join(certs, transport.CAFile))), t.TempDir()}
	eventually(t, "the API server", func() bool { _, ok := k.try("get", "--raw", "/readyz"); return ok })
	return k
}

func (k kube) try(args ...string) (said string, ok bool) {
	p := spawn(k.t, nil, k.kubectl, append(args, "--kubeconfig", k.config, "--cache-dir", k.cache, "--warnings-as-errors")...)
	ok = p.wait() == 0
	return p.stdout.String() + p.stderr.String(), ok
}

func (k kube) do(args ...string) string {
	k.t.Helper()
	said, ok := k.try(args...)
	if !ok {
		k.t.Fatalf("kubectl %v:\n%s", args, said)
	}
	return said
}

// pods returns NAME/UID for each.
func (k kube) pods() []string {
	return strings.Fields(k.do("get", "pods", "-o", "jsonpath={range .items[*]}{.metadata.name}/{.metadata.uid} {end}"))
}

// setReady stands in for the kubelet. It dates the change a minute back, so that minReadySeconds has passed.
func (k kube) setReady(pod string) {
	k.do("patch", "pod", pod, "--subresource=status", "--type=merge", "-p", fmt.Sprintf(
		`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True", "lastTransitionTime": %q}]}}`,
		time.Now().Add(-time.Minute).Format(time.RFC3339)))
}

func TestKubernetesAcceptsTheManifests(t *testing.T) {
	t.Parallel()
	k := startKube(t)
	for range 2 {
		k.do("apply", "--validate=strict", "-k", manifests)
	}
	for _, example := range must(filepath.Glob(manifests + "/*-example.yaml")) {
		k.do("apply", "--validate=strict", "-f", example)
	}
	if said := k.do("get", "statefulsets,poddisruptionbudgets,jobs,deployments,cronjobs", "-o", "name"); len(strings.Fields(said)) != 12 {
		t.Errorf("the server holds:\n%s", said)
	}
}

func TestKubernetesUpgradesOneRoleAndWaitsForAMemberThatIsDown(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	manager, k := needProgram(t, "kube-controller-manager"), startKube(t)
	spawn(t, nil, manager, "--kubeconfig", k.config, "--secure-port=0", "--leader-elect=false", "--controllers=statefulset,serviceaccount,disruption")
	dir := t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(manifests)))
	k.do("apply", "-k", dir)
	eventually(t, "nine pods", func() bool { return len(k.pods()) == 9 })
	first := k.pods()
	replaced := func() (names []string) {
		now := k.pods()
		for _, pod := range first {
			if !slices.Contains(now, pod) {
				names = append(names, filepath.Dir(pod))
			}
		}
		return names
	}
	for _, pod := range first {
		if name := filepath.Dir(pod); name != "ledger-0" {
			k.setReady(name)
		}
	}
	eventually(t, "the policy is in force, and lets a whole group lose a pod", func() bool {
		said, _ := k.try("delete", "pod", "ledger-1", "--dry-run=server")
		_, ok := k.try("delete", "pod", "controller-1", "--dry-run=server")
		return ok && strings.Contains(said, "lose its majority")
	})

	file := filepath.Join(dir, "kustomization.yaml")
	must(0, os.WriteFile(file, bytes.Replace(must(os.ReadFile(file)), []byte(`newTag: "`), []byte(`newTag: "after-`), 1), 0o600))
	k.do("apply", "-k", dir)
	eventually(t, "the update is refused", func() bool { return strings.Contains(k.do("get", "events"), "lose its majority") })
	if gone := replaced(); gone != nil {
		t.Fatalf("with ledger-0 down, the update took %v", gone)
	}

	ready, want := "ledger-0", []string(nil)
	for _, next := range []string{"ledger-2", "ledger-1", "ledger-0"} {
		k.setReady(ready)
		ready, want = next, append([]string{next}, want...)
		eventually(t, "the update goes on", func() bool { return len(replaced()) >= len(want) && len(k.pods()) == 9 })
		if gone := replaced(); !slices.Equal(gone, want) {
			t.Fatalf("the update took %v, want %v", gone, want)
		}
	}
}
