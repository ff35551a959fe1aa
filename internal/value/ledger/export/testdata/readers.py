"""Opens the exports in a folder with each reader's defaults, and compares every value with want.json."""

import json
import os
import sys

import duckdb
import numpy
import pandas
import polars
import pyarrow.csv
import pyarrow.parquet

READERS = {
    "CSV in DuckDB": lambda: duckdb.read_csv("x.csv").df(),
    "CSV in pandas, c": lambda: pandas.read_csv("x.csv", engine="c"),
    "CSV in pandas, python": lambda: pandas.read_csv("x.csv", engine="python"),
    "CSV in pandas, pyarrow": lambda: pandas.read_csv("x.csv", engine="pyarrow"),
    "CSV in pyarrow": lambda: pyarrow.csv.read_csv("x.csv").to_pandas(),
    "CSV in polars": lambda: polars.read_csv("x.csv").to_pandas(),
    "Parquet in DuckDB": lambda: duckdb.read_parquet("x.parquet").df(),
    "Parquet in pandas, pyarrow": lambda: pandas.read_parquet("x.parquet", engine="pyarrow"),
    "Parquet in pandas, fastparquet": lambda: pandas.read_parquet("x.parquet", engine="fastparquet"),
    "Parquet in pyarrow": lambda: pyarrow.parquet.read_table("x.parquet").to_pandas(),
    "Parquet in polars": lambda: polars.read_parquet("x.parquet").to_pandas(),
}


def same(got: pandas.Series, want: pandas.Series) -> bool:
    if want.name == "issued":
        return bool((pandas.to_datetime(got, utc=True) == pandas.to_datetime(want, unit="s", utc=True)).all())
    if want.dtype.kind == "f":
        return got.dtype.kind == "f" and numpy.allclose(got, want, rtol=1e-6, atol=0, equal_nan=True)
    if want.dtype.kind in "ib":
        return got.dtype.kind == want.dtype.kind and list(got) == list(want)
    return list(got.astype(object).fillna("")) == list(want)


os.chdir(sys.argv[1])
with open("want.json", encoding="utf-8") as file:
    wanted = pandas.DataFrame(json.load(file))
faults = []
for name, read in READERS.items():
    try:
        table = read()
        faults += [f"{name}: {c} is misread, as {table[c].dtype}" for c in wanted if not same(table[c], wanted[c])]
    except Exception as error:  # noqa: BLE001 - each reader has its own errors, and the test reports them
        faults.append(f"{name}: {error!r:.300}")
sys.exit("\n".join(faults) or None)
