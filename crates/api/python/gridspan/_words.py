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
    texts = [*typed, *_loaded_sources()] if any(typed) else []
    return frozenset().union(*map(_in_text, texts))


def _loaded_sources() -> list[str]:
    others = [module for name, module in sys.modules.copy().items() if name.partition(".")[0] not in _STANDARD]
    paths = [str(vars(module).get("__file__")) for module in others if type(module) is ModuleType]
    return [source(path) for path in paths if "-packages/" not in path]


def may_have_lone_index() -> bool:
    """Code that leaves no words may have anything."""
    words = of_the_user()
    return LONE_INDEX in words or not words


def has_loaded_lone_index() -> bool:
    """In a kernel, which may have imported modules that the program has not."""
    return any(LONE_INDEX in _in_text(text) for text in _loaded_sources())


@functools.lru_cache(4096)
def _in_text(text: str) -> frozenset[str]:
    lone = [LONE_INDEX] if re.search(r"\bs_\b", text) and _has_lone_index(text) else []
    return frozenset([*lone, *re.findall(r"\w+", text), *re.findall(r"\w[\w.-]*", text)])


def _has_lone_index(text: str) -> bool:
    """Any use of `s_` counts, unless it plainly makes a box. Under another name it could make anything."""
    with suppress(SyntaxError, ValueError):
        nodes = list(ast.walk(ast.parse(text)))
        of_boxes = {node.value for node in nodes if isinstance(node, ast.Subscript) and _is_box(node.slice)}
        for node in nodes:
            match node:
                case ast.Name(id="s_") | ast.Attribute(attr="s_") | ast.alias(name="s_", asname=str()):
                    if node not in of_boxes:
                        return True
    return False


def _is_box(index: ast.expr) -> bool:
    return isinstance(index, (ast.Slice, ast.Tuple)) or ast.unparse(index).startswith(("...", "None", "slice(", "tuple("))


@functools.lru_cache(4096)
def source(file: object) -> str:
    with suppress(OSError, SyntaxError, ValueError):
        if isinstance(file, str) and not file.endswith(".so"):
            return importlib.util.decode_source(Path(file).read_bytes())
    return ""
