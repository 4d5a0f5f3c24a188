"""One exception for each of the command line's exit codes."""


class GridspanError(Exception):
    """Whatever Gridspan raises."""


class JobFailed(GridspanError):
    """The job failed or was cancelled. The message has the chunk and the kernel's traceback."""


class InvalidJob(GridspanError, ValueError):
    """Bad arguments or input. Nothing was submitted."""


class Refused(GridspanError):
    """No majority, or no permission. This call submitted nothing."""


class OutcomeUnknown(GridspanError):
    """The job may have been submitted. Repeating the call with the same id is safe."""
