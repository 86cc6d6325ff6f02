# A workflow for GitHub Actions, in a repository whose pipelines are declared under pipelines/.
# Its runner must reach the nodes, and have reprise and review-changes on its PATH.
name: pipelines
on:
  pull_request:
  push:
    branches: [main]
env:
  REPRISE_STORE: reprise://reprise.example.com:7400
jobs:
  review:
    if: github.event_name == 'pull_request'
    runs-on: self-hosted
    steps:
      - uses: actions/checkout@v4
      - run: mvn -B -q package
      - run: review-changes pipelines/ >> "$GITHUB_STEP_SUMMARY"
        env:
          REPRISE_TOKEN: ${{ secrets.REPRISE_CAPTURES_TOKEN }}
  deploy:
    if: github.event_name == 'push'
    runs-on: self-hosted
    # Keep the token that deploys in this environment, where pull requests can't read it.
    environment: production
    concurrency: production
    steps:
      - uses: actions/checkout@v4
      - run: mvn -B -q package
      - run: reprise apply pipelines/
        env:
          REPRISE_TOKEN: ${{ secrets.REPRISE_DEPLOY_TOKEN }}
