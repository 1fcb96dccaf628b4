"""Writes a workload's files, for the scripts beside this one."""
import os


def write_tables(folder, tables):
    """Each table is a header and its rows, by the name of its file without ".csv"."""
    os.makedirs(folder, exist_ok=True)
    for name, (header, rows) in tables.items():
        with open(f"{folder}/{name}.csv", "w") as f:
            print(header, file=f)
            for row in rows:
                print(*row, sep=",", file=f)
