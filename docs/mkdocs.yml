# scripts/build-docs copies this beside the pages, which keep the paths that they have in the repository.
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
          - docs/guide/task-arrays.md
          - docs/guide/checkpoints.md
          - docs/guide/seismic-files.md
          - docs/guide/object-stores.md
          - docs/guide/chains.md
          - docs/guide/combine-order.md
          - docs/guide/large-models.md
          - docs/guide/large-results.md
          - docs/guide/results-that-open.md
          - docs/guide/watching.md
          - docs/guide/where-the-time-went.md
          - docs/guide/programming.md
          - docs/guide/python-calls.md
          - docs/guide/mpi.md
          - docs/guide/mpi-folder.md
          - docs/guide/mpi-sites.md
          - docs/guide/software.md
          - docs/guide/caches.md
          - docs/guide/sharing.md
      - Operating:
          - docs/guide/operating.md
          - docs/guide/your-nodes.md
          - docs/guide/interconnect.md
          - docs/guide/links.md
          - docs/guide/export-rules.md
          - docs/guide/upgrading.md
      - Measuring:
          - docs/guide/lab.md
          - docs/guide/deploying-a-night.md
          - Workloads: workloads/README.md
  - Reference:
      - docs/reference/commands.md
      - docs/reference/python.md
  - Design:
      - docs/contributing.md
      - docs/design/architecture.md
      - docs/design/data-path.md
      - docs/design/glossary.md
      - docs/design/faults.md
      - docs/design/security.md
      - docs/design/collectives.md
      - docs/design/shared-folder.md
      - docs/design/simulator.md
      - docs/design/changing-the-protocol.md
      - journal/README.md
  - Results:
      - docs/results/performance.md
      - docs/results/proof.md
      - docs/results/audit.md
