package raw

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// MakeOut makes a lab's output folder. It refuses one that already holds runs,
// unless overwrite says to delete those.
func MakeOut(out string, overwrite bool) error {
	earlier, _ := fs.Glob(os.DirFS(out), "pair-[0-9]*") // The pattern is valid.
	if len(earlier) > 0 && !overwrite {
		return fmt.Errorf("out: %s already holds runs; choose another folder, or overwrite them", out)
	}
	for _, name := range earlier {
		if err := os.RemoveAll(filepath.Join(out, name)); err != nil {
			return err
		}
	}
	return os.MkdirAll(out, 0o755)
}
