# A manual of today's product

**The problem.** The README had grown from 6 KB to 59, of which 53 were the known issues. It gave four rates for one workload, each from another commit. Newcomers could not find
a list of settings, a URL with several servers, or how to install from git.

| option | why not |
| --- | --- |
| Keep the known issues' long rows, on a page of their own. | They were lists of conditions that nobody could use. Each script's head has those, so a row now says what happens and what to do. |
| Merge auditing into history, and the workloads and the fault check into testing. | Testing would be 37 KB on three topics. They stay pages of their own, beside those in the README's table. |
| Keep old figures for the workloads that were not measured again. | A reader can't tell which are current. They are in [benchmark-runs.md](benchmark-runs.md) and [fleet-runs.md](fleet-runs.md). |

`clients.md` became `quickstart`, `transactions`, `frameworks`, `unchanged-programs`, `import-and-sql` and `settings`, and `operations.md` became `deploy` and `repairs`. The old changelog is
[changes-in-23cab19.md](changes-in-23cab19.md), and its upgrade steps that still hold stay in the new one. Those moves broke over a hundred links, so `scripts/check-links` now runs in CI.

The table of what decides a commit lost its counts of lines, which had gone stale. `scripts/count-core` gives them: about 33,500, against an aim of 10,000.
