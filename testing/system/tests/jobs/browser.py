"""Watches the job `watched` in Chromium, opens its gate, and then reads its report.

    browser.py URL GATE

The job has eight chunks. Chunk k paints the k-th band of an image of 40 x 60, and the last waits at the gate.
"""

import re
import subprocess
import sys
from pathlib import Path

from selenium import webdriver
from selenium.common import TimeoutException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.ui import WebDriverWait

url, gate = sys.argv[1:]
options = webdriver.ChromeOptions()
# Inside the lab every user is root.
for option in ["headless", "no-sandbox", "disable-gpu", "disable-component-update", "no-proxy-server", "window-size=1400,1400"]:
    options.add_argument(f"--{option}")
options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
browser = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)


def text(selector):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map((it) => it.innerText ?? it.textContent).join('\\n')", selector
    )


def count(selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def wait_for(what, holds):
    try:
        WebDriverWait(browser, 120, poll_frequency=0.2).until(lambda _: holds())
    except TimeoutException:
        sys.exit(f"the page never shows {what}:\n{text('body')}")


def says(selector, pattern):
    wait_for(f"`{pattern}` in {selector}", lambda: re.search(pattern, text(selector)))


def canvas():
    """Its width and height, and the grey at the right edge of each band."""
    return browser.execute_script("""
        const canvas = document.getElementById("picture");
        const grey = (band) => canvas.getContext("2d").getImageData(canvas.width - 1, 5 * band + 2, 1, 1).data[0];
        return [canvas.width, canvas.height, [0, 1, 2, 3, 4, 5, 6, 7].map(grey)];
    """)


def is_whole():
    width, height, greys = canvas()
    return (width, height) == (60, 40) and greys == sorted(set(greys)) and greys[0] > 0


def shows_the_sites():
    assert count(".site") == count(".link") == count(".lane") == 3
    says(".slow", r"chunk 2 took")
    says("#slowest", r"chunk \d\s+\d.* s\s+(north|east|west)\s+10\.\d\.0\.\d")
    says("#use", r"(?s)(\d+ of 2\s+[\d.]+ [MGT]B of [\d.]+ [MGT]B.*){3}")
    says("#caches", r"model \(2 MB\)")
    assert not browser.get_log("browser"), "a script failed"


with browser:
    browser.get(url)
    says("#headline", "watched: 7 of 8 chunks")
    says("#bottleneck", "The bottleneck is")
    says("#picture-text", r"From the [1-7] of 8 chunks that are saved")
    shape = browser.find_element("id", "shape")
    shape.send_keys("7x7")
    says("#picture-text", "whose product is 2400")
    shape.clear()
    shape.send_keys("40x60")
    says("#picture-text", r"40 × 60\.")
    *_, greys = canvas()
    assert max(greys) > 0 and greys[7] == 0, greys
    shows_the_sites()

    Path(gate).touch()
    says("#picture-text", "The saved result")
    assert is_whole(), canvas()
    browser.find_element("id", "transpose").click()
    assert canvas()[:2] == [40, 60]

    subprocess.run(["gridspan", "report", "watched"], check=True)
    browser.get(Path("watched.html").resolve().as_uri())
    says("#headline", "watched: done after")
    says("#picture-text", r"40 × 60 \(a guess\)")
    assert is_whole(), canvas()
    shows_the_sites()
    says("#accounts", "the last chunks")
    says("main", "the first chunk starts")
    says("#bottleneck", "The bottleneck was")
    says("#events", "</script><img src=x>")
    assert count("img") == 0, "a kernel's words became markup"
