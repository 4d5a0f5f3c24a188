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
      - docs/guide/what-it-cannot-do.md
      - Known issues: docs/known-issues.md
      - Changelog: CHANGELOG.md
  - Guide:
      - docs/README.md
      - Jobs:
          - docs/guide/running-jobs.md
          - docs/guide/software.md
          - docs/guide/seismic-files.md
          - docs/guide/results-that-open.md
          - docs/guide/watching.md
          - docs/guide/failures.md
          - docs/guide/where-the-time-went.md
          - docs/guide/large-models.md
          - docs/guide/running-again.md
          - docs/guide/chains.md
          - docs/guide/checkpoints.md
      - Python and C:
          - docs/guide/programming.md
          - docs/guide/python-calls.md
          - docs/guide/c.md
      - MPI:
          - docs/guide/mpi.md
          - docs/guide/mpi-folder.md
          - docs/guide/mpi-checkpoints.md
      - Recipes:
          - docs/guide/inversion.md
          - docs/guide/gpus.md
          - docs/guide/object-stores.md
          - docs/guide/task-arrays.md
          - docs/guide/from-slurm.md
          - docs/guide/from-dask.md
      - Operating:
          - docs/guide/operating.md
          - docs/guide/slurm-nodes.md
          - docs/guide/your-nodes.md
          - docs/guide/export-rules.md
          - docs/guide/links.md
          - docs/guide/changing-hosts.md
          - docs/guide/recovering.md
          - docs/guide/upgrading.md
      - Measuring:
          - docs/guide/lab.md
          - docs/guide/deploying-a-night.md
          - Workloads: workloads/README.md
  - Reference:
      - docs/reference/commands.md
      - docs/reference/python.md
      - docs/reference/jobs.md
      - docs/reference/kernels.md
      - docs/reference/scheduling.md
      - docs/reference/formats.md
      - docs/reference/kept-data.md
      - docs/reference/python-kernels.md
      - docs/reference/mpi.md
      - docs/reference/mpi-folder.md
      - docs/reference/reports.md
      - docs/reference/settings.md
      - docs/reference/administration.md
      - docs/reference/replicas.md
      - docs/reference/sandboxes.md
      - docs/reference/lab.md
      - docs/reference/glossary.md
  - Design:
      - docs/design/architecture.md
      - docs/design/faults.md
      - docs/design/security.md
      - docs/design/collectives.md
      - docs/design/shared-folder.md
      - docs/design/simulator.md
      - docs/design/changing-the-protocol.md
      - docs/contributing.md
      - journal/README.md
  - Results:
      - docs/results/performance.md
      - docs/results/proof.md
      - docs/results/audit.md
