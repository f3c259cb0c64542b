# A manual of 24,000 words

## Problem

The README and `docs/` had 33,800 words. Each fix had added a sentence about its rare case, so the common case of a page was hard to find. Few pages showed a command's output,
and `performance.md` mixed the figures of nine commits.

## Options

| Option | Result |
| --- | --- |
| Denser sentences | Earlier rounds did that. It keeps every fact, and makes each one harder to read |
| Delete the rare cases | Loses reasons and limits that nothing else records |
| **Move each fact to its reader** | A user's task stays, with a command and its output. An API's rules go to `openapi.yaml`, and rare cases to the section "Behavior in detail" of the design's entry |

A fact stayed if a user needs it to finish a task or not to lose data, or if it is a promise. The design pages and the testbed's lost most: 10,100 words became 5,600.
[The wire format](wire-format.md), [the testbed's exact rules](testbed-details.md) and [earlier figures](earlier-figures.md) moved whole.

The guide's first fleet was a shell function that wrote five configurations. It is now one inventory, which is shorter, and is what a real fleet uses.

## What remains

1. Tests run the guide's commands, the backup and three recovery steps, and check the links, the commands and the configuration's keys. No test compares a page's sample output with the product.
2. The sections "Behavior in detail" got the manual's paragraphs unchanged, so some repeat their entry.
3. Make [the packages' trial under systemd](flight-separation.md#the-packages-under-systemd) a test.
