#!/usr/bin/env bash
# run.sh WORK [ARGUMENTS OF compare.py]: installs the real service in the folder WORK, builds Ebb, and compares.
# EBB names another checkout of Ebb to measure. It needs Linux, Go, micromamba and five cores.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
ebb=$(realpath "${EBB:-$here/../..}")
work=$(realpath -m "${1:?usage: run.sh WORK [ARGUMENTS]}")
shift
bin=$work/bin/$(basename "$ebb")
mkdir -p "$bin"
cd "$work"
export PATH=$bin:$work/env/bin:$PATH OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 MLFLOW_DISABLE_TELEMETRY=true PYTHONDONTWRITEBYTECODE=1

[ -d env ] || micromamba create -q -y -p "$work/env" -f "$here/environment.yml"
[ -f data/answers.json ] || python "$here/make_data.py"

go build -C "$ebb" -o "$bin/" ./cmd/ebb
cp "$here/../go.mod" "$here/../go.sum" "$bin/"
go mod edit -replace "github.com/lanternfeed/ebb=$ebb" "$bin/go.mod"
go build -C "$here" -mod=mod -modfile "$bin/go.mod" -o "$bin/" ./front

exec python "$here/compare.py" "$@"
