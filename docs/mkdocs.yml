# scripts/docs/build copies this beside the pages, which keep the paths that they have in the repository.
site_name: Gridspan
docs_dir: pages
site_dir: ../site
# So that the site can be read from a disk, without a server.
use_directory_urls: false
theme:
  name: material
  font: false
  features: [navigation.tabs, navigation.top]
markdown_extensions:
  - pymdownx.superfences
  - pymdownx.highlight
  # Headings get the same anchors as in the repository's own view.
  - toc: { permalink: true, slugify: !!python/name:pymdownx.slugs.uslugify "" }
nav:
  - Start:
      - What Gridspan is: README.md
      - Ten-minute tutorial: docs/tutorial.md
      - Promises: docs/promises.md
      - Known issues: docs/known-issues.md
      - Changelog: CHANGELOG.md
  - Guides:
      - Using:
          - docs/guide/running-jobs.md
          - docs/guide/large-jobs.md
          - docs/guide/chains.md
          - docs/guide/programming.md
          - docs/guide/mpi.md
          - docs/guide/mpi-folder.md
      - Operating:
          - docs/guide/operating.md
          - docs/guide/your-nodes.md
          - docs/guide/upgrading.md
      - Measuring:
          - docs/guide/lab.md
          - Workloads: workloads/README.md
  - Reference:
      - docs/reference/commands.md
      - docs/reference/python.md
      - docs/reference/formats.md
      - docs/reference/settings.md
      - docs/reference/limits.md
  - Design:
      - docs/contributing.md
      - docs/design/architecture.md
      - docs/design/glossary.md
      - docs/design/faults.md
      - docs/design/security.md
      - docs/design/collectives.md
      - docs/design/simulator.md
      - docs/design/changing-the-protocol.md
      - journal/README.md
  - Results:
      - docs/results/performance.md
      - docs/results/proof.md
      - docs/results/audit.md
