"""Lists the words in the user's code, as evidence of what the program may have set."""

import ast
import functools
import importlib.util
import re
import sys
from contextlib import suppress
from pathlib import Path
from types import ModuleType

# Among the words, it says that the code has a box of one index. `numpy.s_[2]` is the number 2, and leaves no other sign.
LONE_INDEX = "s_[]"
_STANDARD = {"gridspan", *sys.stdlib_module_names}


def of_the_user() -> frozenset[str]:
    """Those of the script, of a notebook's cells, and of the user's loaded modules. Python's own prompt leaves none."""
    script = vars(sys.modules["__main__"])
    cells = script["In"] if "get_ipython" in script and type(script.get("In")) is list else []
    typed = [source(script.get("__file__")), *cells, *(sys.orig_argv if "-c" in sys.orig_argv else ())]
    others = [module for name, module in sys.modules.copy().items() if name.partition(".")[0] not in _STANDARD]
    paths = [str(vars(module).get("__file__")) for module in others if type(module) is ModuleType]
    texts = [*typed, *(source(path) for path in paths if "-packages/" not in path)] if any(typed) else []
    return frozenset().union(*map(_in_text, texts))


def may_have_lone_index() -> bool:
    """Code that leaves no words may have anything."""
    words = of_the_user()
    return LONE_INDEX in words or not words


@functools.lru_cache(4096)
def _in_text(text: str) -> frozenset[str]:
    lone = [LONE_INDEX] if re.search(r"\bs_\[", text) and _has_lone_index(text) else []
    return frozenset([*lone, *re.findall(r"\w+", text), *re.findall(r"\w[\w.-]*", text)])


def _has_lone_index(text: str) -> bool:
    with suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse(text)):
            match node:
                case ast.Subscript(value=ast.Name(id="s_") | ast.Attribute(attr="s_"), slice=index):
                    is_box = ast.unparse(index).startswith(("...", "None", "slice(", "tuple("))
                    if not is_box and not isinstance(index, (ast.Slice, ast.Tuple)):
                        return True
    return False


@functools.lru_cache(4096)
def source(file: object) -> str:
    with suppress(OSError, SyntaxError, ValueError):
        if isinstance(file, str) and not file.endswith(".so"):
            return importlib.util.decode_source(Path(file).read_bytes())
    return ""
