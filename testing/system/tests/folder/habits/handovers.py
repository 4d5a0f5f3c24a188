"""Two ranks hand files and locks over to each other, and note what they find."""

import contextlib
import fcntl
import mmap
import os
import struct
import threading
import time
from collections.abc import Callable
from typing import IO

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


def early_writes_that_take_a_date_back() -> int:
    for step in range(10):
        with open(os.open(f"image.{step}", os.O_WRONLY | os.O_CREAT, 0o644), "wb", 0) as image:
            if step % 2 == world.rank:
                os.pwrite(image.fileno(), b"south", 5)
            world.Barrier()
            if step % 2 != world.rank:
                # Each pause is longer than a tick of the clock that dates files.
                time.sleep(0.1)
                with open(f"draft.{step}", "w") as draft:
                    draft.write("draft")
                time.sleep(0.1)
                os.pwrite(image.fileno(), b"north", 0)
                image.close()
            world.Barrier()
    world.Barrier()
    return sum(os.stat(f"image.{step}").st_mtime_ns < os.stat(f"draft.{step}").st_mtime_ns for step in range(10))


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


def a_lock_that_must_not_wait(
    name: str = "task", closes_duplicates: bool = False, lock: Callable[[IO[str], int], None] = fcntl.flock
) -> None:
    with open(name, "a") as task:
        if world.rank == 0:
            lock(task, fcntl.LOCK_EX)
        if world.rank == 0 and closes_duplicates:
            # The holder's own close of any duplicate would end an `fcntl` lock.
            if lock is fcntl.flock:
                os.close(os.dup(task.fileno()))
            os.system("true")
        world.Barrier()
        began = time.monotonic()
        for _ in range(30 * world.rank):
            with contextlib.suppress(BlockingIOError):
                lock(task, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert time.monotonic() - began < 30, "each refusal has waited for a second"
        world.Barrier()


def the_same_once_duplicates_are_closed() -> None:
    a_lock_that_must_not_wait("second-task", closes_duplicates=True)


def so_must_one_whose_holder_has_run_a_command() -> None:
    a_lock_that_must_not_wait("claim", closes_duplicates=True, lock=fcntl.lockf)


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
    early_writes_that_take_a_date_back,
    locks_refused_after_a_close,
    a_close_during_the_wait_for_a_lock,
    a_lock_that_must_not_wait,
    the_same_once_duplicates_are_closed,
    so_must_one_whose_holder_has_run_a_command,
    deadlocks,
):
    try:
        found = repr(habit())
    except BlockingIOError:
        found = "refused"
    with open(f"{habit.__name__}.{world.rank}", "w") as seen:
        print(found, file=seen)
