<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>driftwood-testing</artifactId>

  <properties>
    <!-- The client's tests use this module too. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-api</artifactId></dependency>
    <dependency><groupId>net.jqwik</groupId><artifactId>jqwik</artifactId><scope>provided</scope></dependency>
  </dependencies>
</project>
