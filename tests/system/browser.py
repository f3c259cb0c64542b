"""Drives headless Chromium for the tests of the report and the operations page."""

import base64
import http.client
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from local_fleet import TIMEOUT_S, wait_until

CHROMIUM_FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --no-proxy-server"
    " --disable-component-update --disable-sync --disable-dev-shm-usage"
).split()
MARKUP = '</script><!--<img src=x onerror="console.error(1)">&amp;'
DESKTOP_WIDTH = 1360

READ_TABLE = """return [...document.querySelectorAll(`#${arguments[0]} tbody tr`)].map((row) =>
    Object.fromEntries([...row.cells].map((cell) => [cell.dataset.label, cell.innerText.trim()])));"""
LIST_OVERFLOWING_ELEMENTS = """return [...document.querySelectorAll('body *')].filter((element) => {
    const limit = element.parentElement.closest('td, section, .figures > div, body').getBoundingClientRect().right;
    return element.getBoundingClientRect().right > Math.min(limit, document.documentElement.clientWidth) + 1;
}).map((element) => element.outerHTML.slice(0, 100));"""
COUNT_PIXELS = """const canvas = document.getElementById(arguments[0]);
const color = getComputedStyle(canvas).getPropertyValue(arguments[1]);
const expected = parseInt(`ff${color.slice(5, 7)}${color.slice(3, 5)}${color.slice(1, 3)}`, 16);
const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext('2d');
copy.drawImage(canvas, 0, 0);
const pixels = new Uint32Array(copy.getImageData(0, 0, canvas.width, canvas.height).data.buffer);
return pixels.reduce((count, pixel) => count + (pixel === expected), 0);"""


class Browser:
    def __init__(self, driver: webdriver.Chrome) -> None:
        self.driver = driver
        self.run_script = driver.execute_script

    def set_display(self, width: int = DESKTOP_WIDTH, color_scheme: str = "light") -> None:
        metrics = {"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        features = [{"name": "prefers-color-scheme", "value": color_scheme}]
        self.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": features})

    def load_page(self, url: str) -> None:
        """Returns once the page is drawn."""
        self.driver.get(url)

        def is_drawn() -> bool:
            assert not (errors := self.take_script_errors()), errors
            return bool(self.run_script("return document.body.dataset.state === 'drawn'"))

        wait_until(is_drawn)

    def take_script_errors(self) -> list[str]:
        """Returns the console's new messages, except those about failed requests."""
        return [entry["message"] for entry in self.driver.get_log("browser") if entry["source"] != "network"]

    def get_text(self, element_id: str) -> str:
        """Returns only what is displayed."""
        script = "const element = document.getElementById(arguments[0]);"
        return str(self.run_script(script + "return element.checkVisibility() ? element.innerText : ''", element_id))

    def wait_for_text(self, element_id: str, text: str) -> None:
        wait_until(lambda: text in self.get_text(element_id))

    def read_table(self, element_id: str) -> list[dict[str, str]]:
        return list(self.run_script(READ_TABLE, element_id))

    def click_button(self, parent_id: str, text: str) -> None:
        self.driver.find_element(By.XPATH, f'//*[@id="{parent_id}"]//button[contains(., "{text}")]').click()

    def fill_field(self, selector: str, value: str) -> None:
        field = self.driver.find_element(By.CSS_SELECTOR, selector)
        if field.tag_name == "select":
            next(option for option in Select(field).options if option.get_property("value") == value).click()
        else:
            field.clear()
            field.send_keys(value)

    def count_pixels(self, canvas_id: str, color_property: str) -> int:
        return int(self.run_script(COUNT_PIXELS, canvas_id, color_property))

    def list_overflowing_elements(self) -> list[str]:
        return list(self.run_script(LIST_OVERFLOWING_ELEMENTS))

    def print_pdf(self) -> bytes:
        """Omits backgrounds, as a browser does by default."""
        return base64.b64decode(self.driver.execute_cdp_cmd("Page.printToPDF", {})["data"])

    def check_other_displays(self, expected_texts: list[str]) -> None:
        """Asserts that the texts appear on paper, and on a narrow, dark screen where nothing overflows."""
        assert self.list_overflowing_elements() == []
        printed = subprocess.check_output(["pdftotext", "-raw", "-", "-"], input=self.print_pdf()).decode()
        self.set_display(360, "dark")
        wait_until(lambda: self.run_script("return getComputedStyle(document.body).colorScheme") == "dark")
        wait_until(lambda: self.count_pixels("mesh", "--sea") > 0 and self.list_overflowing_elements() == [])
        displayed = self.run_script("return document.body.innerText")
        for text in expected_texts:
            assert text in displayed, f"{text} is not displayed"
            assert text.replace(" ", "") in "".join(printed.split()), f"{text} is not printed"


def get_http_status(url: str, method: str = "GET", headers: dict[str, str] | None = None) -> int:
    """Sends a request with headers that a browser would not let a test choose."""
    address, _, target = url.removeprefix("http://").partition("/")
    with closing(http.client.HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        connection.request(method, "/" + target, headers=headers or {})
        return connection.getresponse().status


@contextmanager
def start_browser() -> Iterator[Browser]:
    program, driver_program = shutil.which("chromium"), shutil.which("chromedriver")
    assert program and driver_program, "chromium or chromedriver is not on PATH; scripts/test.sh installs them"
    options = webdriver.ChromeOptions()
    options.binary_location = program
    options.ignore_local_proxy_environment_variables()
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(driver_program), options=options) as driver:
        driver.set_script_timeout(TIMEOUT_S)
        yield Browser(driver)
