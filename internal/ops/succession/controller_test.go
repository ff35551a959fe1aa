package succession

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/ops/admin"
)

func TestAStopIsImportedThoughTheControllersLogIsDamaged(t *testing.T) {
	t.Parallel()
	const why = "this entry will be damaged"
	ctx, from, to := t.Context(), start(t, t.TempDir()), start(t, t.TempDir())
	must(from.admin.Stop(ctx, admin.Author{}))
	must(from.admin.Limit(ctx, admin.Author{Why: why}, 0.5))
	must(from.admin.Apply(ctx, admin.Author{}, []byte(testConfig)))
	must(from.admin.Limit(ctx, admin.Author{}, 0.4))
	must(0, from.server.Close())
	for _, file := range must(filepath.Glob(filepath.Join(from.dir, "controller", "log", "*"))) {
		must(0, os.WriteFile(file, bytes.ReplaceAll(must(os.ReadFile(file)), []byte(why), bytes.ToUpper([]byte(why))), 0o600))
	}
	if _, err := (Import{Into: to.Cluster, Timeout: time.Minute}).FromFolder(ctx, from.dir); err == nil {
		t.Error("the damage was not reported")
	}
	if held := must(to.inService(ctx)); held.GetControls().GetStop() == nil || held.GetControls().GetLimit() != 0.4 || string(held.GetConfig()) != testConfig {
		t.Errorf("the target holds %v", held)
	}
}
