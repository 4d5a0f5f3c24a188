"""Two ranks hand files and locks over to each other, and note what they find."""

import contextlib
import fcntl
import mmap
import os
import struct
import threading
import time

from mpi4py import MPI

world = MPI.COMM_WORLD


def offsets_after_a_cut() -> list[int]:
    ends = []
    with open("spool", "ab", 0) as spool, open("spool.lock", "a") as guard:
        if world.rank == 0:
            os.link("spool", "snapshot")
            os.unlink("snapshot")
        for turn in range(8):
            world.Barrier()
            if turn % 2 == world.rank:
                fcntl.flock(guard, fcntl.LOCK_EX)
                if turn == 4:
                    spool.truncate(0)
                spool.write(b"record\n")
                ends.append(spool.tell())
                fcntl.flock(guard, fcntl.LOCK_UN)
    return ends


def a_close_moves_a_date() -> bool:
    with open(f"model.{world.rank}", "wb", 0) as model:
        model.write(b"model")
        with open(f"table.{world.rank}", "wb") as table:
            table.write(b"table")
    return os.stat(model.name).st_mtime_ns > os.stat(table.name).st_mtime_ns


def locks_refused_after_a_close() -> int:
    refused = 0
    for turn in range(100):
        with open("ledger", "a") as ledger:
            if turn % 2 != world.rank:
                world.Barrier()
            try:
                fcntl.fcntl(ledger, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))
            except BlockingIOError:
                refused += 1
        if turn % 2 == world.rank:
            world.Barrier()
        world.Barrier()
    return refused


def a_close_during_the_wait_for_a_lock() -> None:
    with open("shared", "a") as shared:
        if world.rank == 0:
            fcntl.lockf(shared, fcntl.LOCK_EX)
        world.Barrier()
        waiter = threading.Thread(target=fcntl.lockf, args=(shared, fcntl.LOCK_EX))
        waiter.start()
        for _ in range(20 * world.rank):
            time.sleep(0.01)
            open("shared").close()
        world.Barrier()
        waiter.join()
    world.Barrier()
    if world.rank == 0:
        with open("shared", "a") as shared:
            fcntl.lockf(shared, fcntl.LOCK_EX | fcntl.LOCK_NB)


def a_lock_that_must_not_wait(name: str = "task", closes_duplicates: bool = False) -> None:
    with open(name, "a") as task:
        if world.rank == 0:
            fcntl.flock(task, fcntl.LOCK_EX)
        if world.rank == 0 and closes_duplicates:
            os.close(os.dup(task.fileno()))
            os.system("true")
        world.Barrier()
        began = time.monotonic()
        for _ in range(30 * world.rank):
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(task, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert time.monotonic() - began < 30, "each refusal has waited for a second"
        world.Barrier()


def the_same_once_duplicates_are_closed() -> None:
    a_lock_that_must_not_wait("second-task", closes_duplicates=True)


def deadlocks() -> int:
    with open(f"own.{world.rank}", "a") as own, open(f"own.{1 - world.rank}", "a") as other:
        fcntl.lockf(own, fcntl.LOCK_EX)
        world.Barrier()
        try:
            fcntl.lockf(other, fcntl.LOCK_EX)
            found = 0
        except OSError as error:
            found = error.errno
    return world.allreduce(found)


def counts_beside_synced_writes() -> int:
    with open(os.open("counter", os.O_RDWR | os.O_CREAT | os.O_DSYNC, 0o644), "r+b", 0) as file:
        if world.rank == 0:
            file.truncate(4096)
        world.Barrier()
        file.read(1)
        with mmap.mmap(file.fileno(), 4096) as cells:
            for turn in range(20):
                count = cells[0]
                world.Barrier()
                if turn % 2 == world.rank == 0:
                    os.pwrite(file.fileno(), bytes([count + 1]), 0)
                elif turn % 2 == world.rank:
                    cells[0] = count + 1
                    cells.flush()
                world.Barrier()
            return cells[0]


for habit in (
    counts_beside_synced_writes,
    offsets_after_a_cut,
    a_close_moves_a_date,
    locks_refused_after_a_close,
    a_close_during_the_wait_for_a_lock,
    a_lock_that_must_not_wait,
    the_same_once_duplicates_are_closed,
    deadlocks,
):
    try:
        found = repr(habit())
    except BlockingIOError:
        found = "refused"
    with open(f"{habit.__name__}.{world.rank}", "w") as seen:
        print(found, file=seen)
