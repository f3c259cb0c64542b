"""Entry point. Exits with 2 on bad input."""

import sys

try:
    from .arguments import parse_arguments
    from .inputs import InputError
    from .scenario import generate_scenario
except ModuleNotFoundError as error:
    sys.exit(f"crossflow: error: {error}; install the packages python3-numpy and python3-sgp4")

try:
    print(generate_scenario(parse_arguments()))
except (InputError, OSError) as error:
    print(f"crossflow: error: {error}", file=sys.stderr)
    sys.exit(2)
except MemoryError:
    sys.exit("crossflow: error: out of memory; lower --duration or the number of satellites")
